# A panel's turn holds up another client's later commands

- **Ids.** panels 1
- **State.** Fixed. No release had it.
- **Found by** a model tester of [the turn](late-repeat-undoes-a-third-write.md).
- **How it showed.** SCADA wrote one setpoint by MQTT twice a second. A panel's write of it was refused twice, 7 s apart, and its operator gave up. SCADA then ended a jog, and the motor ran on for 3.9 s. With release 0.8.0 that took 0.05 s.
- **Cause.** The second turn lasted 7.4 s, and the cycle's write waited in it for as long as its relay tried. A client's commands are made in order, so all but declared stops waited behind it. An HTTP client's call hung for 4 s in the same way, and a panel's for a second.
- **Fix.** A write waits only if the turn ends within 0.4 s. Otherwise it is refused at once. It changes nothing and is not confirmed, so no value is lost. The cost is that a cycle gets refusals beside a slow panel, where an HTTP or MQTT client could sometimes outwait the turn.
- **Tests.** `Values.NoWriteWaitsForLongerThanAFirstTurn`, and `test_a_cycle_is_refused_rather_than_held_up_for_a_slow_panel` in `tests/e2e/calls/test_setpoints.py`.
