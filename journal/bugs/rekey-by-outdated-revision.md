# While etcd was down, `vplc rekey` could go by an outdated revision

- **Found by** a model developer, by reading the fix for [rekey without etcd](rekey-needs-etcd.md).
- **How it would show.** A host that was added from another machine is not waited for, and the others drop the only key that it has.
- **Cause.** The command goes by this machine's copy of the revision.
- **Fix.** It stops if a host runs a later one. With no copy at all it goes by the file, [if the hosts agree with that](rekey-by-outdated-file.md).
- **Test.** `test_behind.EtcdTest.test_keys_are_not_replaced_by_an_outdated_copy_of_the_revision`.
- **Cost.** One more status for each step.
