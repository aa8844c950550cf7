# Without etcd or a copy of the revision, `vplc rekey` could lock a host out

- **Found by** a model tester of the last fixes: `rekey_without_copy_skips_host`.
- **How it showed.** The operator's file lacked a host. The command went by the file, exited 0, and left that host with the old key alone.
- **Cause.** Only a copy of the revision was checked against the hosts, and the file was not.
- **Fix.** Each host names all hosts of its plant. Before each step the file must have those, and each controller that a host runs, at the same field.
- **Test.** `test_rekey_by_file`.
- **Cost.** In that case, one more call to each host for each step. Hosts of 0.4.0 name no hosts, so finish the upgrade first.
- **What failed.** The first fix compared whole shapes. It missed a spare host, which is in no seat. And a model tester (`rekey_refuses_the_deployed_file`) found that
  it refused the very file that was deployed, since seats and the places of couplers depend on earlier revisions.
