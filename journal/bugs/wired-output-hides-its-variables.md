# Open: a wired output member hides values of the variables within it

Found by a model tester of the fixes to wired members. No fix was tried for either.

| Script and test | How it shows | Cause | To try |
|---|---|---|---|
| `new_output_wire_drops_latch`, `KnownBugWiredMember.KeepsALatchedOutputThatItIsPutOver` | A deploy that adds a `%Q` member over a latched output clears it. 0.4.0 has it too | The new member starts at its initial value, and is copied over the address | Fill a new member from its address |
| `link_to_shared_output_is_unseen`, `KnownBugWiredMember.LetsTheProgramSeeALinkIntoAnOutputWithinIt` | The program reads 0 from a link into a `%Q` variable within such a member. 0.4.0 read the link's value | Since [variables share the member's memory](wired-output-covers-variable.md), the code reads it there, and the link writes the address | Have the link write the member too |
