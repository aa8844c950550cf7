# Lost records put the repeats of frames past the watchdog

- **State.** Fixed.
- **Found by** the simulator, with 5% of loss on every cable at 100 ms.
- **How it showed.** A segment tripped after only two lost frames. Its next repeat came 50 to 90 ms later, where 20 were meant.
- **Cause, traced.** A record that is lost, or held in a crowded lane, is acknowledged late. The lane takes that for a lag, and adds it to every wait.
- **Fix.** At periods of 20 ms or more, repeats leave the lag out if another segment has answered that scan, or if the lane loses answers. The last repeat is then sent twice. A standby also answers its sibling's word once, since a lost word now [delays a takeover](uneven-cut-of-a-rack-stops-lines.md).
- **What failed.** At 2 ms the same rule made an overloaded field worse, since its late answers pass for lost ones. About 6% of starts on shared CPUs then missed a deadline, against 1 to 4%.
- **Result.** At 5% with jitter, 30 simulated controllers had 4 trips in 90 s, against 21 without the rule for another segment's answer. With 150 on 30 hosts, about one kill in nine still trips a segment at 5%. At 1%, none of 18 did.
- **Test.** `BadNetwork.ASegmentGetsItsRepeatsInTimeThoughAcknowledgementsAreLate`.
