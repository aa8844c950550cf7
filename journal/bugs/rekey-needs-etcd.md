# `vplc rekey` failed while etcd was down

- **Found by** a model tester of the fixes to rekeying: `deploy/rekey_needs_etcd`.
- **How it showed.** It exited with 1, at whatever step it was. Release 0.4.0 went on.
- **Cause.** To tell whether the plant had been deployed, it asked the archive itself.
- **Fix.** It takes the newest revision that is known, as other commands do, then the hosts' description, and then the file.
- **Test.** `test_rekey.EtcdDownTest`.
- **Cost.** As in 0.4.0, during an outage it does not know of a host that was added since this machine last read a revision.
