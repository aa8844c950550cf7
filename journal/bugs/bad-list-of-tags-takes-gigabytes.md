# One list of tags takes gigabytes in a host

- **State.** Fixed.
- **Ids.** scada 14, sizes 4.
- **Found by** a model tester.
- **How it showed.** With a read token, 15 MB of opening brackets took 1.1 GB, a name of control characters 580 MB, and one name of 8 MB behind `*.` took 2.3 GB.
- **Cause.** Lists were built first and measured afterwards.
- **Fix.** An order of samples is read as it is parsed, with no tree. A name has at most 1,024 bytes, and each is charged while its pattern is expanded. The peaks are now 38 and 51 MB. It costs a subscription whose names pass 16 MB only once its patterns are written out, which is now refused.
- **Tests.** `BadListsTest` in `tests/e2e/hosts/test_memory_limits.py`.
