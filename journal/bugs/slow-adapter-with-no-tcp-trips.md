# A slow adapter that ignores TCP is taken for a queue

- **Ids.** None.
- **State.** Fixed.
- **Found by** a model tester of devices.
- **How it showed.** Two mock adapters had timers that were 2% slow, and began to drop each SYN, as one with no free connection may. At a `watchdog` of 300 ms the line had stopped within 35 s, though all its inputs were fresh.
- **Cause.** Only [an answered handshake](../evidence-from-devices.md#the-age-of-an-adapters-inputs) clears the lag. Any slow timer gets there in time: by arithmetic, one that is 100 ppm slow does in under 90 minutes.
- **Fix.** That check was reverted before any release. Adapters with uneven timers also tripped twice in 190 stalls of a host with it, which was not traced. Its successor counts only answers that come late, and never a missing one.
- **Test.** `SlowTimer` in `tests/e2e/devices/test_late_inputs.py`, and `EnipLag.TakesNoSlowTimerForAQueue`.
