# One large MQTT command leaves no room for a stop

- **Ids.** wires 14
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** While a command of 2,048 metrics waited, the node refused `Run = false`.
- **Cause.** Stops had room up to 2,000 values, but other commands can fill 3,047.
- **Fix.** Stops have room for 1,000 values beyond that.
- **Tests.** `Errands.AStopHasRoomBehindTheLargestCommand`.
