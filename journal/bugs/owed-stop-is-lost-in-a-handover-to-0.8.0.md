# A Stop press is confirmed but never made, after a handover to a host of 0.8.0

- **Ids.** presses 7
- **State.** Fixed.
- **Found by** a model tester of the new order of commands, on real processes. No release had it.
- **How it showed.** One client pressed buttons in turn, while the primary changed between this release and 0.8.0 about 110 times. Of 251 confirmed Stop presses, 16 were seen by no task. With hosts of 0.8.0 alone, none was missed.
- **Cause.** A stop that came while its button still rested was only in the list of presses, which 0.8.0 does not read. Its id was in the ring, so that release marked it as seen, and confirmed the repeat. Besides, the timer in the first line was set back before each scan. So after a press's last scan, a successor of 0.8.0 held it anew, and joined the next stop to it. That cost 3 of 520.
- **Fix.** Before the commit, such a stop is turned away and repeated, as a start is. It reaches the tasks up to 250 ms later than it would have, and the other values of its write wait with it. A stop in a halt is still taken, and answered `unknown`. The timer now runs out with the press. Then none of 624 stops was missed, in 369 changes of primary.
- **Tests.** `BeforeTheCommitNoStopPressIsOwedToARunningProgram`, and `ItsTimerEndsInTheScanInWhichItIsSeen`.
