# A shutdown says that a host which has ended may still be running

- **State.** Open.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 15158407.
- **How it showed.** Under client load, with no fault, `vplc shutdown` exited with 1 after 2.6 s: "b may still be running: b did not answer in time". The history shows that b was shut down by that call after 0.5 s. It exited with 0, and nothing was lost.
- **Cause.** Unknown. The command allows 45 s, so b probably ended before its answer had been delivered.
- **Since.** A race that fits is [mended](../taking-turns.md), but nothing proves that it was this one.
- **Test.** None yet: it was seen once in 27 shutdowns.
