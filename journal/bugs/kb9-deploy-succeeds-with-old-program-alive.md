# A deploy could succeed with the old program alive

Fixed, apart from `--stopped` for a plant that is cut off from etcd too, which is **Open**.

- **Found by** the list of known limits, as KB9.
- **How it showed.** With `--stopped` while hosts were only frozen or cut off, or behind a firewall that rejects connections, the deploy exited with 0. The old program ran until the hosts read the revision.
- **Cause.** The command knew of a host only what its API answered.
- **Fix.** It looks for three other things: a port that takes connections, a host's sign where the revisions are, and a field's sign that its outputs are driven (`deploy/signs.hpp`).
  Where a machine cannot be reached at all, `--stopped` says "recorded" and names it, and no longer "in effect".
- **Tests.** `test_unheard_hosts`, and `test_a_plant_that_is_only_frozen_is_not_taken_for_stopped`.
- **Cost.** Each host, and each field that is driven, renews a lease in etcd every 1.5 s. A deploy within 5 s of a stop waits for those to end, and a refusal by a sign takes 9 s.
- **What failed.** The first sign came half a second after a host's start, and a quick deploy got in before it. A lease that hosts need in order to run was rejected, since lines would stop with etcd.
- **No fix** for the rest. In one history all machines of the plant are switched off, or do not exist yet, and `--stopped` must work. In the other they run on a network that has been cut from
  the command and from etcd. The command gets no packet from the plant in either, and etcd holds the same, since a loss of power leaves no farewell.
  `test_hosts_that_are_cut_off_are_noticed_by_their_field_alone` ends with that, as an expected failure. A second model checked the argument.

## A firewall that rejects, and no sign

- **Found by** that second model. We had argued that such a plant looks like one whose processes were killed. It does, but both can be refused until the operator gives `--stopped`.
- **Cause.** A refused connection passed for proof that a host is not running.
- **Fix.** For an address of its own machine, the command asks the kernel whether the port is taken. If all of a controller's hosts refuse, and one is on another machine, a change of its program is not confirmed:
  the revision is recorded, and the command exits with 1, as it does for machines that are off.
- **Tests.** `test_a_refused_connection_is_no_proof_that_a_host_is_stopped`, `test_hosts_on_this_machine_are_noticed_behind_a_firewall_with_no_signs`.
- **Cost.** A deploy that changes a program of a stopped plant on other machines needs `--stopped`. A first deploy does not.
- **Not chosen.** A farewell in etcd at a clean stop. The host may have started again since, out of etcd's reach.
- **Left.** If one of the controller's hosts answers, has no copy and sees no primary, the refusals of the others are still believed. That needs the firewall, the loss of etcd, and a cut between the hosts.
