# A panel that polls with no pause is refused once after each other panel's write

- **State.** Open.
- **Found by** a model tester, on real processes.
- **How it showed.** A panel read every 2 ms, and wrote a setpoint on the same connection 0.5 s after another panel had. It got exception 6 in 6 of 6 tries, and in none on 0.7.0.
- **Cause.** An answer counts as heard only if 10 ms of quiet follow it, so none of this panel's does. Release 0.7.0 exempted prompt requests, which [let delayed writes through](../panel-conflicts.md).
- **Test.** None, since no rule is known yet that tells such a panel from requests which were held up together.
