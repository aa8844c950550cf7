# A record that was held back made the outputs late

- **State.** Fixed.
- **Found by** [the checks of 0.9.0](../checks-0.9.0.md) on the reference plant. No release has it.
- **How it showed.** The longest gap at 100 ms was 1.11 to 1.16 periods, where 0.8.0 had 1.07 at most. The simulator shows the same, in the seconds after a host's return.
- **Cause, traced.** It was no takeover, as we had guessed. A record says how long it is until the next scan, counted from its sending, and the standby times its frames by that. A [crowded lane](../crowding.md) held records for up to 15 ms and left that time as it was, so the frames were as much too late. An offer of a handover shifted the new primary's scans in the same way. And a wide network passed for crowded, when a learner's host died or gave its first answer after a restart.
- **Fix.** The outbox takes the time that it held a record off what the record says. Neither of those two events counts as a late answer. In 150 simulated kills the longest gap is 1.06.
- **Test.** `BadNetwork.ANetworkThatWasCrowdedDelaysNoOutputs`, which had gaps of 1.13 without the fix.
