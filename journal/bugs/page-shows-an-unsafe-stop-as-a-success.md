# A stop that could not make outputs safe looks like a success

- **Ids.** page 4
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Freeze the field or the device, and confirm Stop. Expected: an alarm's colour, and a banner if the operator has left that page. Got: "OUTPUTS MAY STILL BE ON" in plain text. After leaving the page there is no banner, and the overview says "its outputs are safe". By reading, `carryOut` in actions.js picks the tone from `values` alone.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.
