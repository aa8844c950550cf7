# The members on a disk from before a rebuild end the controller, or block its resume

- **Ids.** leads 22, seats 13
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** One old data folder made both copies end, or never rejoined. No resume worked afterwards.
- **Cause.** A seat kept the members of an earlier birth until the new run stated its own, which that never did. It passed them on, and took the real members for outsiders.
- **Fix.** No seat takes up members from before its own birth. A seat drops its own when it takes up a run that has none, or when any host of its layout shows it a run or resume of a later birth.
- **Tests.** `Members.ThoseOfADiskFromBeforeARebuildDisturbNothing`.
