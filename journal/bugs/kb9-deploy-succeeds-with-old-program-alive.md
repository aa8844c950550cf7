# Open: a deploy can succeed with the old program alive

- **Found by** the list of known limits, as KB9.
- **How it shows.** With `--stopped` while hosts are only frozen or cut off, or behind a firewall that rejects connections, the deploy exits with 0. The old program runs until the hosts read the revision.
- **Cause.** The command cannot tell such hosts from stopped ones.
- **Fixed so far.** A host no longer starts an older program from a later state, or while a peer has a later revision. One that thaws no longer drops a running controller for a `--stopped` revision.
- **Considered.** Having hosts hold a lease from the archive would stop lines when etcd is down.
- **To try next.** A frozen host's kernel still accepts connections, which the status could report. For a cut, ask the fields whether any coupler is being driven.
- **Test.** `test_a_plant_that_is_only_frozen_is_not_taken_for_stopped`, an expected failure.
