# One capture condition hides another

- **Ids.** tools 9
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** `Jam` turned true 0.7 s after `High`. Neither the history nor the list of captures has it, so it seems never to have happened. Nor does the second of two in one scan get an event.
- **Cause.** A condition within the aftermath of a capture was dropped, and a scan gave only its first.
- **Fix.** Each condition gets an event that names the capture which it shares. The list of captures names them all.
- **Test.** `RecorderTest.EachConditionWithinACaptureIsToldOnceAndNamedInIt`, and `tests/open/cases/one_condition_hides_another.py`.
