# After `operate.token` was replaced, hosts with no gcc exited while etcd was down

- **Ids.** tools 6
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The manual's steps to stop trusting the old token left no alarm, until a start with no etcd.
- **Cause.** A host kept its machine code under the old signature for as long as that was sound.
- **Fix.** It signs its code again whenever a deploy calls it, as `--sign` does. A host that is off then still needs etcd at its next start.
- **Test.** `test_the_hosts_code_outlasts_the_token_that_signed_it` in tests/e2e/deploy/test_interruptions.py.
