# A first stopped deploy at a desk exited with 0, and the hosts started the old program

- **Ids.** leads 44, H21
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** The plant had run from files. Its hosts booted before etcd did.
- **Cause.** Missing data folders passed for those of a plant that had never run, until some deploy had seen a host.
- **Fix.** Each host leaves a lasting key in etcd. With that key, a missing folder proves nothing, and the deploy exits with 3.
- **Tests.** `FirstDeployTest` in tests/e2e/deploy/test_stopped_seats.py.
