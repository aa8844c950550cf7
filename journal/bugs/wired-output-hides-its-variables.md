# A wired output member hid values of the variables within it

- **Found by** a model tester of the fixes to wired members, with `new_output_wire_drops_latch` and `link_to_shared_output_is_unseen`.
- **How it showed.** A deploy that added a `%Q` member over a latched output cleared it, as in 0.4.0. The program read 0 from a link into a variable within such a member, where 0.4.0 read the link's value.
- **Cause.** [The code has those variables in the member](wired-output-covers-variable.md), but links and deploys write the address, and nothing copied that to the member.
- **Fix.** An output member that shares its memory is copied both ways, as one at `%M` is. So the address holds the value between scans, and `RETAIN` works on either name.
- **Test.** `WiredMember.KeepsALatchedOutputThatItIsPutOver`, `LetsTheProgramSeeALinkIntoAnOutputWithinIt` and `SharesAnOutputThatEitherNameRetains`.
- **Cost.** Two more copies of such a member in a scan. After a force is released it keeps the forced value until code assigns it, as a plain output does.
  A member that shares nothing is its address's only writer, so a new one starts at its initial value.
