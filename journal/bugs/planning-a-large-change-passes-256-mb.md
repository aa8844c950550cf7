# Planning a change of a large program takes a host past 256 MB

- **State.** Tried and failed.
- **Found by** the model that fixed [what such deploys left behind](deploys-keep-the-compilers-memory.md).
- **How it shows.** With a program of 40,000 declared variables, a host with nothing else to do peaks at 275 to 360 MB for about two seconds of each deploy.
- **Cause.** The plan that carries values reads both layouts as trees of JSON, of about 55 MB each. The host then also has three or four programs, of 39 MB each.
- **Fix.** Comparing the trees in place of two more copies took 30 MB off. To try: read a layout into flat records, and make the plan from those.
- **Test.** The end of `test_a_host_gives_back_what_the_compiler_took`, as an expected failure.
