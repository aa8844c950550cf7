# A slow reader or broker got ever older values

Found by a model tester of SCADA: `scada/slow_broker_gets_old_values`, `scada/slow_stream_reader_gets_old_values`.

- **Showed:** a stream was 19 s behind after 35 s, and the node died of its keep-alive.
- **Cause:** both skipped values only when the kernel refused bytes, and it takes megabytes.
- **Fix:** listening sockets keep 16 KB unsent. The node asks the broker whether it has read the data, and holds the next back if the answer takes over 250 ms.
- **Test:** `test_little_waits_in_the_kernel_for_a_reader_that_is_behind`, `test_one_that_is_slow_gets_fewer_changes`.
- **Cost:** up to four `UNSUBSCRIBE` packets a second. Over a round trip longer than 250 ms, one batch for each round trip.
