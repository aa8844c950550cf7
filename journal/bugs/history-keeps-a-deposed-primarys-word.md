# The history keeps a deposed primary's word that the line waits

- **Ids.** overload 13, machines 4
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A primary and one standby are cut off for 5 s, and the other standby runs the line with no trip. Got: 15 s later the last word was still `couplers_silent` and `waiting`, of a line that was `protected`. One trip was told that no coupler made, which is history 10.
- **Cause.** A primary compared a state with the history only once, when it had settled. The other side's events came later.
- **Fix.** A primary that hears its voters compares all its states again whenever the history has changed and then rested for a second. That replaces the rule for `lost` alone. See [the design](../true-reports.md).
- **Test.** `HistoryTest.APrimaryReplacesEachWordOfADeposedOne`, and `tests/open/cases/history_keeps_a_deposed_primarys_word.py`.
