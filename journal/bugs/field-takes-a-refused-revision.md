# A field takes a revision that the hosts refuse

- **Ids.** dataleads 9
- **State.** Open for a field that restarts meanwhile, or that reads the revision before the line is started.
- **Found by** a model tester of deploys.
- **How it showed.** A deploy that rebuilds a controller failed once it was recorded, and the line was started again. The field rebuilt its couplers, and the line stopped.
- **Cause.** A field follows the archive, and not its hosts.
- **Fix.** A field puts the whole revision off if it would end couplers that a primary of an older revision drives, and goes on doing so through a trip. To keep only those couplers would give a device two writers, if the revision hands it to another controller. A field that starts has heard no primary yet, and takes the newest revision.
- **Test.** tests/e2e/deploy/test_field_waits.py. The expected failure is `test_a_field_that_restarts_serves_a_line_whose_hosts_refuse_the_revision`.
