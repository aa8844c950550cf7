# Long after lost revisions, a host started nothing while etcd was down

- **Ids.** leads 23
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** It said that it lacked a revision which the plant did not run.
- **Cause.** A spare's state kept the old line's higher number.
- **Fix.** Numbers count on: [one line of revisions](../one-line-of-revisions.md). A plant whose numbers have begun again before is not helped.
- **Tests.** `MovedTest` in tests/e2e/deploy/test_recovery.py holds the numbers.
