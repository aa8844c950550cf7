# Without etcd or a copy of the revision, `vplc rekey` could lock a host out

- **Found by** a model tester of the last fixes: `rekey_without_copy_skips_host`.
- **How it showed.** The operator's file lacked a standby's host. The command went by the file, exited 0, and left that host with the old key alone.
- **Cause.** Only a copy of the revision was checked against the hosts, and the file was not.
- **Fix.** Before each step, the file must agree with what every host that answers says of its controllers, which includes the hosts of all their seats.
- **Test.** `test_rekey_by_file`, which has the open case as an expected failure.
- **Cost.** In that case, one more call to each host for each step. An undeployed edit of a controller's shape stops the command too.
- **Open.** A missing host that shares no controller with a host that answers, such as a spare, is not noticed. Next, have hosts report a digest of their list of hosts.
