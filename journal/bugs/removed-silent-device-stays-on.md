# A silent device that a deploy removes can stay on

- **Ids.** H7
- **State.** Fixed for the devices that hosts drive. A field gives one with no `own_watchdog` up after 10 s, with an alarm, as the waiver `"none"` accepts.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A Modbus device with no watchdog was silent while a deploy removed it, and answered 15 s later. Its outputs stayed on.
- **Cause.** Hosts tried every removed device for 10 s, and knew nothing of its `own_watchdog`.
- **Fix.** Each revision tells the seat which devices drop their outputs within a minute. Those are tried for that minute, and any other until it answers. It costs what a silent device did before its removal, [short of its neighbours' trips](removed-unit-trips-its-neighbours.md), and no other controller gets its address until it has answered or the run has ended. One that the same controller adds again waits for 10 s, as before.
- **Tests.** `SafeDevices.ARemovedOneWithNoWatchdogOfItsOwnIsTriedUntilItAnswers`, and `tests/open/cases/removed_silent_device_stays_on.py`.
