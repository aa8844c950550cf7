# The death of etcd's leader failed a revocation or a deploy

- **Ids.** tools 14
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The command said that etcd did not serve, though two members served again by then.
- **Cause.** Members pass a write on to the dead leader and never answer. Only requests that they dropped with a message were repeated.
- **Fix.** After a failure, the request is repeated once if a read is answered within 0.4 s. A failure with several silent members takes that much longer.
- **Test.** `test_a_write_that_a_dead_leader_has_swallowed_is_made_again` in tests/e2e/deploy/test_interruptions.py.
