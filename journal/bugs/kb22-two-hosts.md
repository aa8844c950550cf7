# Three limits of a plant of two hosts

- **Ids.** J50
- **State.** Open.

Since 0.6.0, `vplc check` refuses the two cases in which one fault stops a line: a controller with no couplers, and a link that halts its receiver. `test_two_hosts.py` replaces the expected failure of the first.
The refusal is not in the loader, since a stored revision of such a plant must still open, and a plant that has lost one of three hosts for good must still take a deploy.
A controller with no couplers that is pinned to two hosts of a larger plant is refused too. At first it only got a warning, but its standby can no more take over than in a plant of two.

- **Found by** design, and the simulator: KB22.
- **Test.** The suite `TwoHosts`, and for what is open `KnownBugTwoHosts`.

## A cut between the hosts times links out

- **Cause.** Both copies of each controller claim at once, so each host could be left with one end of a link. That happened in 774 of 800 cuts.
- **Fix.** For a controller with links, the host with the higher address claims as late as the outputs allow, as a host that is cut off does in a larger plant. The other wins both ends. None of the 800 cuts timed a link out. With the `links` family put on two hosts, 1 of 2,000 histories fails, where 36 did.
- **Cost.** That host takes over later after a real death. The longest simulated gap rose from 1.20 periods to 1.43, and with `lead = 0` from 1.44 to 1.85.
- **What failed.** A fixed wait of a quarter of a period more missed the deadline in 2 of 100 deaths, and one of half a period in 19.
- **Open.** If one direction fails up to a period before the other, one copy is a period ahead, and up to 18% of cuts still part the ends. The wait that would cover that, 1.25 periods, missed the deadline in every death.
  Since [the grace was shortened](../late-claims.md), none of 4,000 cuts does so if the lower address's direction fails first. The other direction still does.

## Open: a controller with no couplers dies with its primary

**No fix** among two hosts. In one history the primary dies. In the other the hosts are cut, and it goes on. The standby hears the same silence in both.
It must take over in the first, and would be a second owner in the second, unless the primary stops whenever it is alone. Then the standby's death would stop the controller instead.
A witness in the field would be a third party. That is a new kind of voter in every field, and was not built.

## Open: a resume needs both hosts

**No fix** that keeps confirmed writes. In one history the other host is gone for good. In the other it is cut off, runs alone, and confirms writes on its own disk, as the survivor of two must.
The host that is asked to resume hears the same in both, and in the second would start a second run that neither can learn of. Start a host under the missing one's name, with an empty data folder if need be, and resume then.

## Checked by a second model

- **No couplers: it holds,** for as long as only the two hosts vote. The primary may not stop when it is alone, since a controller with no standby must run.
- **The resume: it holds** for a resume that is sure to keep confirmed writes. It does not rule out one on the operator's word, as `--force` is on three hosts. An empty host under the missing name is just that, with the same risk, so the missing machine must be off.
- For a cut that begins in one direction there is no such argument, only an attempt that failed.
