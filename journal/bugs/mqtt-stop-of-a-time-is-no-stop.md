# An MQTT stop of a TIME is not taken for a stop

- **Ids.** doors 4
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A dosing time of 0 with `stop_value = 0` was refused for want of a standby.
- **Cause.** The node read the literal `T#0ms` as a number. A `WORD` with a negative stop value failed in the same way.
- **Fix.** The stop value is compared as a literal of the tag's type.
- **Tests.** `AStopValueCountsInTheLiteralOfItsType` in `tests/mqtt/errands_test.cpp`.
