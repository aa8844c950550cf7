# One ignored ping drops a sound standby

- **State.** Fixed, before any release had it.
- **Found by** a model tester, with twelve adapters behind a firewall that passes two pings a second.
- **How it showed.** The controller became `degraded` every few seconds, with the alarm that a host "cannot reach the couplers". A firewall that began to drop all pings did so once. 0.8.0 stayed `protected`.
- **Cause.** [Tests of the paths ping adapters](../stock-storm.md). Only an adapter's first ping had a connection to fall back on, so any later one that it ignored failed the whole test.
- **Fix.** An adapter that has not answered within 100 ms gets a connection in the same test. If it takes that at once, the host tests that controller's adapters only by connections for 30 s. Without that rule a lossy link would have two tries in each of its 100 tests, and pass them.
- **Tests.** `devices.test_pings`.
