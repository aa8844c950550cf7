# The checker did not notice a lost force

- **Found by** a model's review of the tests: KB40.
- **It showed** in no run.
- **Cause.** The reference took each scan's forces from the host, and compared no counts while there were any.
- **Fix.** Forces may change only in a scan that holds a call. Counts are compared unless a force could hold the count, the counter or the program's memory of it.
- **Test.** The suite `Forced`.
- **Cost.** None.
