# A lossy host becomes second standby again

- **Ids.** J81
- **State.** Open.
- **Found by** the simulator, in 4 of 20,000 `grey` histories: KB31.
- **Cause.** There were two. Its takeovers get the sound owner shunned, and a shunned owner tried nobody out, which keeps two standbys under noise. And an owner that gave way to it, and then had to claim after all, blamed nobody.
- **Fix.** A shunned owner still tries out the last seat that it has blamed. A former owner that claims blames the copy that it made way for. A copy that gave up for a swap is spared its trial only until it is dropped for silence.
- **Test.** `LossyHost.IsKeptOutThoughTheSoundOnesAreShunned`, and `LossyHost.IsBlamedIfItsTakeoverComesToNothing`. Of the same 12,000 `grey` histories, 2 failed before and none after.
- **Cost.** On hosts that each lose a tenth of their time, a controller has both standbys 89% of the time, where it had 92%.
- **What failed.** To go by a member's 16 lapses in 64 scans: a lossy one is voted out long before. To wait for two or three failures in a row only let it back as often. To count only a failure beside a prompt copy missed a lone standby's (`grey` 75000180).
- **Open.** Where all hosts are shunned already, it still comes back early on in a third of the histories, as the heir or to an owner that has yet to blame it. In 7 of 200 it does after 4 s, when its fault is forgotten. `KnownBugPlacement.ALossyHostDoesNotBecomeAStandbyAgainEvenOnce`.
  Only a trial for every seat would help. [That was tried](../lag.md), and leaves places vacant under noise.
  For a second after all usual hosts have stalled, [no seat is blamed](../amplified-storms.md#the-rule), so it can stay for that long. `IsKeptOut...` fails in 3 seeds of 400, one of them for that reason.
