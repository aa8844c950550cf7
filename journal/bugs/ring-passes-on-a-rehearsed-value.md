# A ring passes on a value that no scan had

- **Ids.** core3 2, fixes1 6
- **State.** Open only for a ring that release 0.7.0 ran, where [no fix can exist](#why-no-start-can-be-right). Check, deploy and the hosts of a new plant [refuse such rings](../link-rings.md).
- **Found by** a model tester of the core.
- **How it showed.** An eye was lit only during a rehearsal. The next controller ran on that count, and then got a lower one.
- **Cause.** The first real scan of [a ring](ring-starts-on-old-values.md) takes rehearsed values, and the sender's inputs can change before its own first scan.
- **Fix.** A sender marks a rehearsal whose values differ from its variables. A controller with no such sender goes first, so its values are both real and current. If every one has such a sender, some controller must still go first, on an old value or a rehearsed one. After three rounds it takes the rehearsed one. Holding the sender to the inputs of its rehearsal would run it on old inputs instead.
- **Test.** `test_the_sender_that_has_news_runs_first`, and the expected failure `test_every_value_comes_from_a_scan_though_all_have_news`.
- **Second reader.** A model tester agrees that some controller must go first. But rehearsals feed rehearsals, so a sender whose value is echoed, or a heartbeat in each controller, still shows the bug (fixes1 6). That reader proposed to let such a sender go first on the echoer's real value.

## The proposal, tried

In [this patch](../echo-goes-last.patch) a rehearsal sends the real values, with the mark of whether it would have changed them. An echoer then has no news, so the sender goes first, on a value that a scan had.

That value is as old as the stop. In `test_a_guard_that_opened_in_the_stop_is_not_clear_by_way_of_an_echo`, the line sends "clear", and the cell returns it as the line's permit. The guard opens during a stop of 3.5 s.
With the patch the line ran 2 scans on the permit, and without it none. That is [the stale interlock](ring-starts-on-old-values.md) again, which is worse than this bug, so the patch was dropped and the test stays.

## Why no start can be right

After a halt, some member A runs the ring's first scan. It needs a value of its sender B, which has not scanned since the halt, and the description states none. There are three choices.

| A takes | It is wrong when |
|---|---|
| B's last real value, or its declared one | B's inputs have changed in the halt. A then runs on an interlock that has been open for any length of time |
| The value that B's next scan will have | Nobody can know it. Take two histories that are the same until A's scan, with an eye of B lit. It stays lit in one, and goes out in the other. A takes the same value in both, and B's scans differ |
| Nothing, and waits | Always, since every member then waits for good. A stored revision would not run again after a stop or a stall |

To hold B to its rehearsal does not save the second choice. B may be stopped or lost before it scans. And its rehearsal took a value from upstream, which some scan must then have too, and so on back to A.
So the values would have to be a fixed point of the ring, and two programs that each send `Got + 1` have none.

To run the rehearsals as real scans with safe outputs is the first choice again: the first of them takes an old value, and a latch that it sets stays.

The second choice is the nearest safe one, since its value follows from inputs that all members had within the last few rounds. Only a stated value ends the bug, which is why a deploy demands one.

### A second reader's verdict

A model tester that wrote none of this agrees: no rule gives every ring a first scan whose values are both real and current. The two histories settle the second choice, and `Got + 1` settles holding B to its rehearsal.

The heading claims more than that in two ways.

- The argument is about a rule for all rings. It does not show that each ring must start wrongly. If no link's value follows from another's, a fixed point exists, and only B's stop or loss before its scan is left.
- Two choices do avoid a value that no scan had. B's last real value is one that a scan had, though it is stale. Waiting gives no wrong value at all, and costs the line until somebody deploys. So this bug is the price of two decisions, that no interlock is stale and that an upgrade stops no line. The reader agrees with both.
