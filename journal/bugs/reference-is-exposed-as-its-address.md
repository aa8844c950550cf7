# Three odd values are marked good

- **Ids.** doors 7
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** A `REFERENCE TO INT` gave 64 where the program saw 7, marked good, in streams, MQTT, OPC UA and `vplc read`. A Logix `BOOL[32]` was `{"__Words":[8]}`. A flow showed -0.0 for good.
- **Cause, read.** Only Modbus registers refuse a reference (`plant/description/tag_names.cpp`). `append_parts` in `stream/values.cpp` has no case for packed BOOLs. `update` in `stream/board.cpp` compares numbers, and not bits.
- **Fix to try.** Refuse to expose a reference, add that case, and compare bits.
- **Test.** `tests/open/cases/odd_values_in_connectors.py`, as an expected failure.
