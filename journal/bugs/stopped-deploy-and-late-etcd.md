# The old program runs after a deploy with `--stopped`, if etcd is down at the start

- **Ids.** U30
- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it showed.** The deploy exited with 0, and all hosts then started their own revision.
- **Cause.** Nothing but etcd had the news.
- **Fix.** A revision is in effect for a controller that does not run only once most of its seats have it on disk. The deploy leaves it, with its code, in the data folders on its own machine, and otherwise exits with 3. A first fix had hosts look into the commands' cache and wait, which kept every line off until etcd was back, and missed a deploy from another folder. Hosts could also wait for etcd at every start, but then an outage of etcd keeps every line off. See [only revisions run](../only-revisions-run.md).
- **Test.** tests/e2e/deploy/test_stopped_seats.py.
