# An adapter whose status never says "run" delays a start

- **State.** Open for a timeout of over 2.5 s, and fixed for shorter ones.
- **Found by** a model tester, with a mock whose status is always 0x0005.
- **How it showed.** The first outputs came after 12.65 s, where 0.7.0 took 0.24 s. It was 12.9 s against 0.4 s for an adapter that came back after its primary had died. Takeovers with a moving address, a stop and a start, and other trips cost nothing.
- **Cause.** Any status but "run" [keeps an adapter out](../evidence-from-devices.md#an-adapters-outputs) until its connection has outlived the first timeout. Only a primary that has had it in service, or has inherited its connection, knows better.
- **Fix.** With `originator = "host"` each takeover took 15.9 s where 0.7.0 took 3.5 s, and that is mended. For the rest, an extended status of 0 could count as not given. But OpENer has that status until its first packet, so a program would again run for 10 s on one that gets no outputs. A key could state that an adapter has no such status.
  Neither was needed: an adapter waits 10 s only for its first packet. So the driver now stops sending after 250 ms, and an adapter that times out as soon as one that has had a packet is proven. With a long timeout the two cannot be told apart in time, and nothing would be gained.
- **Test.** None, since it would wait for 12.5 s to show a chosen delay. `test_successors_proof.py` has the mended cases.
