# A controller that grew from one or two hosts starts from one bad disk

- **Ids.** seats 2
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** A founder with an old, empty or formatted disk started without the hosts that had joined. A write and a stop were lost, or there were two primaries.
- **Cause.** Half of the old set stores a step. Of one or two, that is one disk. The model had left out disks that go back for such sets.
- **Fix.** With one or two known members, a start hears every seat of the layout, unless it is forced. See [the design](../only-members-count.md).
- **Tests.** `Members.FoundersStartNothingFromBadDisksWithoutThoseThatCameLater`, `Members.OneOrTwoStartWithoutANewcomerOnlyByForce`, and the rows `members-from-one` and `members-from-two`.
