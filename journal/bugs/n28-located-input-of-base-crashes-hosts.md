# A located input of a base block crashed every host

- **Found by** model testers of the language and of earlier leads: `language/located_input_of_base_block_crashes_hosts`, `leads/super_call_drops_located_input`.
- **How it showed.** A call through a reference, or by `SUPER^`, wrote the argument over the image's header. That set the flag for setting up, and the next scan called past the table of services, on each host in turn.
- **Cause.** Only code that runs was given offsets for its located variables, but the call names the base's copy, whose offset stayed 0.
- **Fix.** The emitter works each located place out from its address, and asserts that no place lies in the header. This holds under all rules, so a stored program is safe at once.
- **Test.** `LocatedParameter.*`.
- **Cost.** Such a program has another id, so it does not pair with a host of 0.4.0.
- **What failed.** Giving offsets to all bases would have changed the layouts, and so the ids, of sound programs with references.
