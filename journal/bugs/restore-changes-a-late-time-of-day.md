# A backup and restore change a time of day that is past midnight

- **Ids.** operator 10
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** 23:00 plus two hours came back as 01:00, and a heater went off.
- **Cause.** The backup used the clients' format, which drops whole days.
- **Fix.** A date or time of day that no literal names is saved as a `LINT` of nanoseconds.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses`.
