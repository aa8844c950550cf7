# `protected` is false just after a field restarts

- **Ids.** What is left of record 12, A12
- **State.** Open. The status is right from the first answer of the rebooted couplers, and cannot know sooner. A field that stored its promises would keep the controller from being lost, which has not been tried.
- **Found by** the model that fixed [the tie-breaker's case](protected-two-periods-early.md). A second model reproduced it in the simulator.
- **How it showed.** All couplers rebooted, the status said `protected`, and the primary then died. The line was not running 3 s later. In one seed, that held for any death in the first 2.7 periods, with one standby or two.
- **Cause.** Rebooted couplers have forgotten their votes, as in [KB18](kb18-couplers-off-then-death.md). The primary hears of the reboot only with the answer to its next frame.
- **Fix.** The status is `degraded` from that answer until the standbys have the new roster. See [evidence-from-devices.md](../evidence-from-devices.md).
- **Test.** `Status.AProtectedLineOutlivesADeathAtAnyTimeAfterItsRestartedFieldHasAnswered`, and `KnownBugStatus.AProtectedLineOutlivesADeathJustAfterItsFieldsRestart` for the time before.
