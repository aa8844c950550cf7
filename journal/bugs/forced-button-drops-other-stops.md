# A forced Stop button drops the other stops of its command

- **Ids.** wires 8
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** An MQTT command or a Modbus block cleared `Run` and pressed a Stop button that was forced. Neither was made.
- **Cause.** The stops of a refused write were repeated only together.
- **Fix.** Stops that are refused together are made one by one. The panel gets exception 11.
- **Tests.** `test_a_forced_button_holds_up_no_other_stop_of_its_block` and `Errands.StopsThatAreRefusedTogetherAreMadeOneByOne`.
