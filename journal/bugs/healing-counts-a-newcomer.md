# Healing counts a host that was never up among the three that it keeps

- **Ids.** leads 24
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** A dead host's seat was given up, and the repaired host stayed idle.
- **Cause.** Every post with a holder counted.
- **Fix.** Only members do.
- **Tests.** `Healing.ANewcomerThatWasNeverUpIsNotAmongTheThreeThatItKeeps`.
