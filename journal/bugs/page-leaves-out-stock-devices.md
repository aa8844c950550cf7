# A stock device is missing from the table of couplers

- **Ids.** page 5
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Open a controller whose I/O is a `[[controller.device]]`. Expected: a row for it. Got: an empty table and "0 of 0 heard", also while it is silent.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.
