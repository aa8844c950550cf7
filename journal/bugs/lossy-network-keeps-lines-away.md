# On a network that loses packets everywhere, a controller stays off its usual host

- **State.** Open.
- **Found by** a model tester. It came with [the fix for one lossy path](lossy-path-moves-lines-without-end.md), so release 0.8.0 does not have it.
- **How it showed.** Three controllers at 100 ms, with 16 segments each, left their usual host during a short cut from the couplers. With 3% of loss on the whole network, two were still away after 25 s, where 0.8.0 took 3 s. With 1% they took 8 s. A drain of that host and its undoing brought all back in 2.5 s.
- **Cause.** The usual host must pass 20 probes in a row, and one lost answer of any segment can fail a probe. The count takes no account of what the present primary loses.
- **Fix to try** is to compare the two hosts' sums of answers over those probes.
- **Test.** `tests/open/cases/lossy_network_keeps_lines_away.py`, as an expected failure.
