# A relayed call delayed SIGTERM

- **Found by** a model tester of leads: `leads/sigterm_waits_for_relayed_calls`.
- **How it showed.** With the other hosts paused, the host ended after more than 5 s.
- **Cause.** The listener waits for its handlers, and a relay gave up only when its client did.
- **Fix.** 200 ms after the listener begins to close, every request counts as abandoned. One whose body is still awaited is dropped.
- **Test.** `OnceTest.AServerThatClosesGivesUpTheCallsThatItRelays`.
- **Cost.** Such a change may be answered `unknown`.
