# `1.250` between semicolons was read as 1.25

- **Found by** a model tester of the operator's tools: `csv_thousands_point_read_as_one`.
- **How it showed.** `vplc run` took a thousands point for a decimal one.
- **Cause.** Only commas were doubted.
- **Fix.** It is refused as ambiguous.
- **Test.** `Files.AMistakeInATableNamesItsLine`.
