# On two networks, reads of a slow controller crowded each other out

- **Ids.** None. It came with [an earlier fix of this release](small-mtu-blinds-commands.md), and 0.8.0 does not have it.
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A sound plant with two networks, and 16 callers of `vplc read` at once, which is a host's limit. At a period of 2 s, 32 of 48 reads failed after 14 s with "takes 16 such calls at once". At 500 ms they took up to 3.9 s. Release 0.8.0 answered each in about a period.
- **Cause.** A read waits for the next scan. After 150 ms it passed for lost, and was sent on the other network too. The host refused the repeat as busy, and that answer won. The caller gave up its first request, which kept its place until the scan, and began again.
- **Fix.** A call to a controller is repeated only after a period and 150 ms. A repeat that is refused as busy is ignored. On a network that drops full packets, a command's first long read therefore takes a period more.
- **Test.** `SlowReadsTest` in `tests/e2e/hosts/test_two_networks.py`.
