# The history keeps a deposed primary's word that the line waits

- **Ids.** overload 13, machines 4
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** A primary and one standby are cut off for 5 s, and the other standby runs the line with no trip. Got: 15 s later the last word was still `couplers_silent` and `waiting`, of a line that was `protected`. One trip was told that no coupler made, which is history 10.
- **Cause, read.** A primary compares a state with the history only once, when it has settled (`history/seat_watch.hpp:60`, `seat_watch.cpp:170`, `:273`). The other side's events come later. Only `lost` is looked at again (`seat_watch.cpp:275`).
- **Fix to try** is to treat every topic as `lost` is treated.
- **Test.** `tests/open/cases/history_keeps_a_deposed_primarys_word.py`, as an expected failure.
