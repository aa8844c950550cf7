# Three odd values are marked good

- **Ids.** doors 7
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A `REFERENCE TO INT` gave 64 where the program saw 7, marked good, in streams, MQTT, OPC UA and `vplc read`. A Logix `BOOL[32]` was `{"__Words":[8]}`. A flow showed -0.0 for good.
- **Cause.** Only Modbus registers refused a reference. `append_parts` in `stream/values.cpp` had no case for packed BOOLs. `update` in `stream/board.cpp` compared numbers, and not bits.
- **Fix.** A reference is refused by a read, is `bad_tag` in a subscription, and cannot be exposed under the rules of 0.9. Following it would need a second read in the same scan, of a place that the first one names. Packed BOOLs come as a list, and a write may give one. Reals are compared by their bits.
- **Tests.** `tests/open/cases/odd_values_in_connectors.py`, `BoardTest.ARealHasChangedIfItsBitsHave` and `Exposing.MistakesAreRefusedWithTheirCause`.
