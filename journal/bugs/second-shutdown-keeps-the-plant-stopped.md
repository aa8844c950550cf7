# A second shutdown keeps a whole plant stopped

- **Ids.** panels 2
- **State.** Fixed. No release had it.
- **Found by** a model tester of [the shutdown's holds](shutdown-binds-no-server-that-boots-later.md).
- **How it showed.** `vplc shutdown` was given twice, some tenths of a second apart, as by the UPS of each rack. Every run ended in order, and yet the controller came back stopped.
- **Cause.** The second command found only the host that was the last to end. It took the others for servers that may be booting, and held what they could start.
- **Fix.** A host's answer says if it was on its way out already. A command that finds only such hosts is like one that finds none: it holds nothing, and waits for no boot. If its own call had to be repeated at every host, it also records no hold, and still names the silent hosts and exits with 1.
- **Test.** `test_those_that_overlap_keep_nothing_stopped` in `tests/e2e/hosts/test_shutdown.py`.
