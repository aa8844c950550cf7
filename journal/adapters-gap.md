# The gap that a death leaves at adapters

## The problem

A coupler's frames leave from a standby, so a primary's death costs little. An adapter's outputs leave from the primary, 0.7 of a period after its scan began.
If it dies before that, they never leave. The standby claims when the next record is 0.35 late, and only a scan of its own gives it outputs. That is 1.65 periods after the last ones, and its drivers' start comes on top.
The goals were 2, 1.5 and 1.25 periods at 2, 10 and 100 ms.

The simulator's devices had no sequence numbers, so it had never shown a successor that need not wait for the lease. They have now. All figures here are simulated, so they lack the drivers' start.

## What each change gains

Each cell is the longest gap over 100 deaths of the primary, at random phases. Rows add up.

| | 2 ms | 10 ms | 100 ms |
|---|---|---|---|
| Four hosts, before | 1.83 | 1.69 | 1.65 |
| The primary tells of its outputs, and the successor's return to their usual time in steps | 1.83 | 1.44 | 1.30 |
| The successor's first scan starts early | 1.83 | 1.44 | **1.21** |
| Three hosts, with those changes | 1.89 | 1.76 | 1.75 |
| A scan waits for no witness once it has its lease | 1.89 | **1.44** | **1.21** |

- **The word.** A standby cannot see whether outputs have left, but it can hear that the primary has outlived their time. The word leaves 1 ms after them, since a thread for devices may be that late. At 2 ms the next record is due by then, so it is sent only from 10 ms.
- **The steps.** First outputs at 0.9 and the next at their usual 2.7 would be a gap of 1.8. So each may come at most 1.2 periods after the last.
- **Three hosts.** The dead primary is one of three witnesses, and its successor waited for that answer as for a segment's inputs, until 0.45 after the scan was due. That also ended the lease whenever a tie-breaker died, which [lost pulses](bugs/standbys-death-loses-pulses.md).

It costs one datagram a scan from 10 ms, and a second time in each period at which a stall moves the controller. Of 600 simulated stalls of 2 to 10 ms on a random host, 60 moved a controller with a period of 10 ms. At 2 ms, with no word, 35 stalls of the same share of a period did.

On real processes, 120 adapters on four hosts had 1.48 to 1.50 at 10 ms and 1.22 to 1.23 at 100 ms in three of four drills each, with four kills in a drill. The others had 3.11 at 10 ms while all hosts stalled, and 1.51 at 100 ms.
The gain is lost for a scan or three around a move: the standby waits for no word after any other message of its primary, and outputs that are returning to their usual time leave earlier than the word. That cost up to 1.54 in 5 of 1,600 simulated deaths, and 1.67 in a drill that replaced every host.

## A stall that ends during the claim

With two standbys, a claimant took the old primary's late record into its claim. It then held a scan whose outputs nobody could send, and its own first scan was on time, so it waited for the old lease as in a handover.
That is the commonest takeover with no fault. It gave gaps of 3.10 after one stall and 4.04 after three together, where one standby had 1.84 and 2.51.
A claimant with stock devices now makes that scan itself, and the same histories give 1.83 and 2.47.

## What was not built

| Idea | Why not |
|---|---|
| The usual head start | It moves the scan, not the outputs, so the gap stays. It would also start a scan before its inputs are read, and end its lease before the next one |
| Later outputs | At 0.9 the gap is 1.45, but inputs are then over two periods old |
| A longer wait for the record once the word has come | It would spare takeovers. But a late thread and a death would then cost two periods |
| The standby sends the outputs that it holds | Below |

**The standby sends the outputs that it holds.** That would take the claim, the scan and the start of the drivers out of the gap, which is then 1.65 or a little less at 2 ms too.
[The model](held-outputs.patch) extends `spec/fence`. It holds in 4.3 million states with two scans and two wins, and a search of three scans did not end in two minutes. It needs two rules, and breaks without either:

1. **Each scan has a range of sequence numbers of its own,** also at the primary. Today the primary counts on by one. A standby's number must be above all that the last scan allowed, so it would be above the next outputs of a primary that was only late, and the adapter would ignore those.
2. **The standby knows that the scan is secure,** from its sibling or the witness. It asks both anyway before it claims.

So every adapter would see its numbers jump in every scan, for a gain only at a death. And a standby must send from the moving address without drawing it, past the filter that stops a host with no lease.
No real adapter has been tried with either. It gains only the successor's start, so that is to be made short first.
