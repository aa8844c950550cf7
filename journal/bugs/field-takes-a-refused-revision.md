# A field takes a revision that the hosts refuse

- **Ids.** dataleads 9
- **State.** Fixed.
- **Found by** a model tester of deploys.
- **How it showed.** A deploy that rebuilds a controller failed once it was recorded, and the line was started again. The field rebuilt its couplers, and the line stopped.
- **Cause.** A field follows the archive, and not its hosts.
- **Fix.** A field puts off a revision that would end couplers which a primary of another revision drives, as that primary's host does, and logs why. It does not wait for a primary whose host the revision removes. A first attempt did, and when a model tester removed a controller together with its cut-off host, the motor ran on and the field took no later deploy.
- **Test.** tests/e2e/deploy/test_stopped_seats.py.
