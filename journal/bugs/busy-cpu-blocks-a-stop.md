# On a busy CPU a stop is late or fails, and the status shows no host

- **Ids.** overload 10, overload 18, H23
- **State.** Fixed.
- **Found by** the outside check of 0.8.0, and a model tester of overload.
- **How it showed.** Three hosts shared a CPU with 16 busy programs. Ten of ten statuses had no host up, and a stop took 3 to 4 s. With 24 programs and 240 clients the stop failed after 21 s, and said that the hosts were off while they ran the line.
- **Cause.** All of the API had nice 10, so each ordinary program got nine times its share. Stops waited behind the handshakes of clients that had long given up, and behind reads.
- **Fix.** Stops, holds, ids and the status have their own threads. Those and the listener's thread run at nice −10, but only where lanes have real-time priority, so they never take the CPU from a scan. A connection whose client has gone gets no handshake. No thread wakes the listener while it holds a lock that the listener needs. A stop that no host answers now says that the line may be running. The two cases now gave ten whole statuses, and safe outputs after 0.7 s and 1.8 s.
- **Cost.** One more idle thread. A flood of handshakes can now take a CPU from ordinary programs on that machine. Stops by Modbus, MQTT or OPC UA, and those servers' keep-alives, [still have nice 10](busy-cpu-delays-streams.md).
- **Tests.** `Priority.*` in `tests/api/priority_test.cpp`.
