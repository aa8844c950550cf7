# A stop that could not make outputs safe looks like a success

- **Ids.** page 4
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Freeze the field or the device, and confirm Stop. Expected: an alarm's colour, and a banner if the operator has left that page. Got: "OUTPUTS MAY STILL BE ON" in plain text. After leaving the page there is no banner, and the overview says "its outputs are safe".
- **Cause.** Only the locks that a reset had left gave an answer the tone of an alarm.
- **Fix.** So does an answer that outputs may be on, which then also stays above any other page.
- **Test.** `tests/web/test_claims.py`.
