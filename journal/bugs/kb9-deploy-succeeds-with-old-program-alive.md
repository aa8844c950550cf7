# A deploy could succeed with the old program alive

Fixed, apart from a plant that is cut off from etcd too, which is **Open**.

- **Found by** the list of known limits, as KB9.
- **How it showed.** With `--stopped` while hosts were only frozen or cut off, or behind a firewall that rejects connections, the deploy exited with 0. The old program ran until the hosts read the revision.
- **Cause.** The command knew of a host only what its API answered.
- **Fix.** It looks for three other things: a port that takes connections, a host's sign where the revisions are, and a field's sign that its outputs are driven (`deploy/signs.hpp`).
  Where a machine cannot be reached at all, `--stopped` says "recorded" and names it, and no longer "in effect".
- **Tests.** `test_unheard_hosts`, and `test_a_plant_that_is_only_frozen_is_not_taken_for_stopped`.
- **Cost.** Each host, and each field that is driven, renews a lease in etcd every 1.5 s. A deploy within 5 s of a stop waits for those to end, and a refusal by a sign takes 9 s.
- **What failed.** The first sign came half a second after a host's start, and a quick deploy got in before it. A lease that hosts need in order to run was rejected, since lines would stop with etcd.
- **No fix** for the rest. In one history all machines of the plant are switched off, or do not exist yet, and `--stopped` must work. In the other they run on a network that has been cut from
  the command and from etcd. The command gets no packet from the plant in either, and etcd holds the same, since a loss of power leaves no farewell. With a firewall that answers for every host with a reset, the
  first history is a plant whose processes were killed. `test_hosts_that_are_cut_off_are_noticed_by_their_field_alone` ends with that, as an expected failure.

## Checked by a second model

**It holds for `--stopped`.** No packet and no record differs, and a plant that is switched off must take a deploy. The command then goes by the operator's word, and names the hosts that it could not reach.
**For the firewall it shows less.** The histories look alike, but both could be refused until `--stopped` is given. Release 0.4.0 deploys to a stopped plant with no option, and that was kept, so this half is a choice.
It needs a firewall that rejects, and hosts and fields that are all cut off from etcd as well.
