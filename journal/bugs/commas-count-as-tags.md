# Tags with several indexes count several times

- **State.** Fixed.
- **Ids.** scada 27.
- **Found by** a model tester.
- **How it showed.** A stream of 200,000 tags such as `Bin[1,2,3]` stayed stale.
- **Cause.** A host counted the commas in the order.
- **Fix.** It counts the names.
- **Tests.** `Samples.AnOrderCountsItsNamesAndSkipsOnlyUnknownKeys`.
