# `vplc check` takes a `stop_value` that the variable cannot hold

- **Ids.** order 2
- **State.** Fixed.
- **Found by** a model tester of the connectors.
- **How it showed.** With -1 for a `USINT`, no write of the tag was a stop or a start, and nothing said so.
- **Cause.** The description was checked without the variable's type, and a host passed over a value that did not parse.
- **Fix.** Under rules 0.9, such a tag cannot be exposed. The MQTT node also takes a negative stop value of a `BYTE` for its bits, as the host does.
- **Test.** `test_a_stop_value_that_its_variable_cannot_hold_is_refused` in tests/e2e/scada/test_kinds_of_stops.py.
