# A stock device is missing from the table of couplers

- **Ids.** page 5
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Open a controller whose I/O is a `[[controller.device]]`. Expected: a row for it. Got: an empty table and "0 of 0 heard", also while it is silent.
- **Cause.** A host listed couplers by their segments, and a stock device has none.
- **Fix.** It lists all that are in use.
- **Test.** `tests/web/test_claims.py`.
