# A forced output that VAR_CONFIG wires read as the program's value

- **Found by** a model tester of clients, with `forced_wired_output_reads_wrong`.
- **How it showed.** The device got 4000, while reads, streams and panels showed 10, with the quality `forced`.
- **Cause.** A force holds the address. Clients read the member, which is only copied to it.
- **Fix.** Reads and samples lay the forces over the members that they copied, also within a whole instance.
  Two other ways were weighed and not built. Reading the address would show 0 for a retained member before the first scan.
  Copying the address to the member would give a new member the output of the one that had that address before a deploy.
- **Test.** `test_wired_forces.py`.
- **Cost.** The program still does not see the force, and the output has the member's value again after the release.
