# The Machines panel calls old values live

- **Ids.** page 1
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Open the overview, kill all hosts, and let them restart. Expected: "Out of date" until it has new values. Got: from 11 s on, "Live" over the numbers from before the kill, while the controller is `lost`. So it is if a controller's three hosts are frozen. Only the drawing fades. By reading, `drawMachines` in overview.js looks only at `latest.stale`. A controller's own picture keeps its old numbers too.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.
