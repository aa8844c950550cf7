# A speed of -0.0 is no stop, nor is a word's negative stop value for OPC UA

- **Ids.** wires 9, wires 15
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** After a write of -0.0, an older start was made. An OPC UA stop of a `WORD` with `stop_value = -1` waited 9.7 s behind presses.
- **Cause.** The controller compared the bytes with those of 0.0, and `vplc-opcua` compared 65535 with -1.
- **Fix.** Both zeros are the stop value, and a bit string is compared by its bits.
- **Tests.** `test_a_zero_with_a_sign_is_a_stop` and `opcua/test/write.js`.
