# An MQTT pulse to a stop value undoes another client's stop

- **Ids.** wires 5
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** One command set `Run` false and then true. It waited behind a press, another client's `Run := FALSE` was confirmed, and `Run` then came on.
- **Cause.** The pulse is a stop, which nothing refuses, and its last value was written with it.
- **Fix.** If a stop has come since it was sent, the pulse is still pressed, but its tag keeps the value that it has. Refusing it would lose a stop, and leaving the stop value in place would leave a Stop button on.
- **Tests.** `tests/open/cases/mqtt_pulse_of_a_switch_undoes_a_stop.py`.
