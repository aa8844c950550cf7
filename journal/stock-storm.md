# Thousands of adapters with no storm

## The problem

3,000 adapters of the reference mix on ten hosts tripped hundreds to thousands of times in 42 s, with or without a fault. It was a loop. A late thread began tests of the paths, each test opened TCP connections, those made the thread later, and a tripped adapter waited behind them for its new connection.
[An earlier page](stock-plant.md) had capped and paced the tests, which left 7,000 to 13,000 connections a second.

## What was changed

| Cause | Rule now |
|---|---|
| A test was a TCP connection, of about 140 µs at the host alone | It is a ping, of about 20 µs, for an adapter that answers pings. Each thread still connects to one adapter in 2 s, and to all of a controller's once one has answered a ping but taken no connection |
| A tripped adapter shared the tests' ration | Its return, and a ping, take the next gap between frames and need no ration |
| A thread that was always 0.7 ms late counted as standing still, and handed its controllers over | The count of untaken orders begins anew whenever it takes any |
| Each seat booked a thread for its whole load, which made over 150 threads | A seat books by its rank, which makes about 40 |
| Each controller had a phase of its own, so no datagram or wake-up was shared | At short periods two or three share one |
| A scan that became secure after its lease had ended sent nothing. So a slow spell of 16 ms was a trip, though scans went on | An adapter with a moving address gets that scan's outputs once. Its sequence numbers fence them, and `spec/fence` has always let a lease be used however late |
| A lane that awaited votes kept its CPU for 0.3 of a period. The witness was often a lane on that CPU | It does so only for couplers' votes |
| Five ever less sensitive urgent rounds began anew every 2 s | They recover by one step in 2 s |
| One late standby made the primary claim | A controller has [two standbys and a tie-breaker](two-standbys-for-devices.md) |
| The log's thread could hold a lock that a thread for devices waited for | The lock lends its priority |
