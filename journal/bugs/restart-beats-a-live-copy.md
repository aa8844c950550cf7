# After an outage of the hosts' network, a restart beats a standby that has every scan

- **Ids.** overload 1
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** Controllers restarted from disk while their standbys waited for votes, so steps and timers began again.
- **Cause.** The 5 s that a surviving copy gets ran on while too few hosts answered.
- **Fix.** They begin again after each survey that reaches too few.
- **Tests.** `Unattended.ACopyThatSurvivedLosesNoChanceToAnOutageOfTheHosts`.
