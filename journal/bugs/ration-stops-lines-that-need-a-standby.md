# The ration of recruits stops lines that need a standby, and outlasts a shutdown

- **Ids.** crowds 1, crowds 2
- **State.** Fixed.
- **Found by** a model tester of [the ration](../crowding.md), before any release had it.
- **How it showed.** Thirty lines at 100 ms had one standby and `on_standby_loss = "stop"`. One death, with no other fault, tripped 8 of them for up to 2.4 s. Soon after some lost packets it stopped 17 for up to 3.9 s. Release 0.8.0 missed one period. With 8% of loss between four hosts, SIGTERM ran into its limit after 3.7 s, where 0.8.0 took 1 s, and about 300 scans were degraded, against 49.
- **Cause.** The ration took all surveys, recruits and fills for work that can wait. But the outputs of such a line wait for them, and a host that shuts down has only 4 s.
- **Fix.** No message of a controller with `on_standby_loss = "stop"` is held back, and its first standby is not rationed. Nor is the replacement of a copy whose host is leaving.
- **Cost.** On a network that is too narrow, such controllers and such hand-overs send as much as they did in 0.8.0. Each message to a seat costs one more test of a flag.
- **Tests.** `BadNetwork.TheRationHoldsUpNoLineThatNeedsAStandby` and `BadNetwork.TheRationHoldsUpNoHostThatLeaves`.
