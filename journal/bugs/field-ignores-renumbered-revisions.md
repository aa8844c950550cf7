# A field ignored revisions that were numbered afresh

- **Found by** a model tester of the operator's tools: `field_ignores_renumbered_revisions`.
- **How it showed.** etcd was lost and begun again while a field stayed up. That took no revision up to its old number, with no word, so an added controller got no couplers.
- **Cause.** `deploy::Watch` compared only numbers. The fix of [the same mistake in hosts](reused-revision-number.md) had not looked there.
- **Fix.** It reads the newest revision whenever the number changes and after an outage, and takes one that was recorded later than its own, or is another of the same number.
- **Test.** `test_a_field_follows_revisions_that_are_numbered_afresh`.
- **Cost.** One more read of the revision at a start and after an outage.
