# The page says both that a machine may be moving and that its outputs are safe

- **Ids.** page 3
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Freeze a Modbus device that has no watchdog, and open its controller. Expected: only the warning. Got: the warning, and below it "all its outputs are safe". The texts for `stopped` and `lost`, and the tags' note, do the same.
- **Cause.** Each text called the outputs safe by itself.
- **Fix.** Only `outputs.js` does. It goes by the silent devices and couplers, and by those that have not confirmed their safe values, which the overview now names. See [the design](../true-reports.md).
- **Test.** `tests/web/test_claims.py`, with a stock device, and for every state.
