# New hosts count as lost disks after a power cut

- **Ids.** seats 15
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** Two hosts with slow disks joined just before a power cut, and the resume needed `--force`.
- **Cause.** A host came in once its memory had caught up, before its disk had that.
- **Fix.** It comes in only once the disk has confirmed it.
- **Tests.** `Members.NewcomersWithSlowDisksAreNoLostDisksAfterAPowerCut`.
