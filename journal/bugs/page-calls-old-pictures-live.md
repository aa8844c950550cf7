# The Machines panel calls old values live

- **Ids.** page 1
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Open the overview, kill all hosts, and let them restart. Expected: "Out of date" until it has new values. Got: from 11 s on, "Live" over the numbers from before the kill, while the controller is `lost`. So it is if a controller's three hosts are frozen. Only the drawing fades. A controller's own picture keeps its old numbers too.
- **Cause.** The heading went by the overview, and not by the reads of the pictures.
- **Fix.** `freshness.js` now judges the pictures, the tags and the program view alike. A picture that is not live shows that word in place of its numbers. See [the design](../true-reports.md).
- **Test.** `tests/web/test_claims.py`.
