# An empty cell in a table of one column drops a scan

- **Ids.** engineer 21
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** Three rows gave two scans.
- **Cause.** Blank lines were skipped.
- **Fix.** In a table of one column, a blank line before the last row is a row with an empty cell.
- **Tests.** `Files.AMistakeInATableNamesItsLine`.
