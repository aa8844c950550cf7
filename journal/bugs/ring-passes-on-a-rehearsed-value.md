# A ring passes on a value that no scan had

- **Ids.** core3 2, fixes1 6
- **State.** Open only for a ring that release 0.7.0 ran. Check, deploy and the hosts of a new plant [refuse such rings](../link-rings.md).
- **Found by** a model tester of the core.
- **How it showed.** An eye was lit only during a rehearsal. The next controller ran on that count, and then got a lower one.
- **Cause.** The first real scan of [a ring](ring-starts-on-old-values.md) takes rehearsed values, and the sender's inputs can change before its own first scan.
- **Fix.** A sender marks a rehearsal whose values differ from its variables. A controller with no such sender goes first, so its values are both real and current. If every one has such a sender, some controller must still go first, on an old value or a rehearsed one. After three rounds it takes the rehearsed one. Holding the sender to the inputs of its rehearsal would run it on old inputs instead.
- **Test.** `test_the_sender_that_has_news_runs_first`, and the expected failure `test_every_value_comes_from_a_scan_though_all_have_news`.
- **Second reader.** A model tester agrees that some controller must go first. But rehearsals feed rehearsals, so a sender whose value is echoed, or a heartbeat in each controller, still shows the bug (fixes1 6). Untried: let that sender go first on the echoer's real value.
