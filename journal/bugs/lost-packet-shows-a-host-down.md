# One lost packet makes the status call a sound host down

- **Ids.** overload 12, machines 3
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** With the first packet of one connection lost, that host was not `up`, and its controllers were `degraded` with no primary. That held for `vplc status` and `/v1/status`.
- **Cause, traced.** Each survey opens new connections, and waits 600 ms (`client/caller.cpp:89`). TCP repeats a first packet after 1 s. A controller of which only standbys answer is then called `degraded` (`client/status.cpp:184`), though they say that they have a primary.
- **Fix.** A survey asks a silent host again on a new connection, every 150 ms and up to three times. It does so only once about half of the hosts have answered, so hosts that are all busy get no more handshakes.
- **Result.** On nine hosts with 1% of loss, 10 of 67 answers were wrong before, and none of 76 now. At 5%, none of 51 called a host down.
- **Cost.** A dead host gets four attempts to connect for each status.
- **Test.** `tests/open/cases/one_lost_packet_shows_a_host_down.py`.
