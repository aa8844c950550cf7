# A controller that was added again started from initial values on another host

- **Ids.** leads 7, leads 8
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** It had been removed before revisions were lost, or deleted from the file before the first deploy. It was added again while its host was off.
- **Cause.** No revision had its seats, and only hosts that answered were asked.
- **Fix.** A recovery keeps the seats of removed controllers. Each deploy records the hosts that have states of unnamed controllers, and reads stopped hosts' logs on its machine until a deploy has seen the hosts.
- **Tests.** `RemovedTest` in tests/e2e/deploy/test_recovery.py.
