# The page says both that a machine may be moving and that its outputs are safe

- **Ids.** page 3
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Freeze a Modbus device that has no watchdog, and open its controller. Expected: only the warning. Got: the warning, and below it "all its outputs are safe". The texts for `stopped` and `lost`, and the tags' note, do the same.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.
