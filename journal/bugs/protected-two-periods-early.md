# Protected two periods early

- **Ids.** record 12
- **State.** Fixed.
- **Found by** a model tester of clients' records.
- **How it showed.** A controller can show as `protected` two periods before it would outlive a death.
- **Cause.** The status goes by the standby, and not by the voters.
- **Fix.** A restarted seat surveys the others at once, and the primary then probes its witness. The controller is `degraded` until its standbys have that new life in their roster. A field that restarts is [an open bug](protected-after-a-field-restarts.md).
- **Test.** `DeviceStatus.AProtectedLineOutlivesADeathJustAfterItsTieBreakersRestart`.
