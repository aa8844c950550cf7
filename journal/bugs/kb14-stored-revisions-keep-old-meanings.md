# Stored revisions keep wrong meanings until the next deploy (KB14)

- **Found by** a model reader of the journal.
- **How it showed.** After an upgrade, a revision of 0.3.0 still ignored `NON_RETAIN` and a declared `EN`. One of 0.4.0 likewise keeps the results that 0.5.0 mends.
- **Cause.** A revision is compiled by the rules that it was stored under.
- **Why it stays.** Otherwise a takeover by an upgraded host would change what a running machine does, at a moment that nobody chose, and old and new hosts could not pair. The change must be a deploy.
- **Fix.** Every deploy now takes up the present rules for every controller, even with no edit, and says so. The upgrade steps end with that deploy. What crashed hosts is mended under all rules.
- **Test.** `ReleasedProgram.*` holds the old meanings, and `tests/st/rules_test.cpp` both.
