# A line with stock devices is `protected` before its restarted tie-breaker can vote

- **Ids.** ioleads 15
- **State.** Fixed.
- **Found by** a model tester that followed up leads on I/O.
- **How it showed.** The primary died within two periods of that restart, and nothing took over.
- **Cause.** A restarted voter counts only once a scan has put its new life into the roster. The status asks only whether its host is up.
- **Fix.** A restarted seat surveys the others at once, and the primary then probes its witness. The controller is `degraded` until its standbys have that new life in their roster. A field that restarts is [an open bug](protected-after-a-field-restarts.md).
- **Test.** `DeviceStatus.AProtectedLineOutlivesADeathJustAfterItsTieBreakersRestart`.
