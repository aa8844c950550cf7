# OPC UA writes take a gigabyte in a host with many exposed tags

- **State.** Fixed.
- **Ids.** scada 19.
- **Found by** a model tester.
- **How it showed.** Forty writes at once took a host with 200,000 exposed tags from 245 to 1,449 MB.
- **Cause.** Each write asks whether the list has changed, and the host built all its text to find the digest.
- **Fix.** The digest is kept with the description, and three whole lists are on their way at once. The peak is now 2 MB above the calm one.
- **Tests.** `ManyExposedTest` in `tests/e2e/hosts/test_memory_limits.py`.
