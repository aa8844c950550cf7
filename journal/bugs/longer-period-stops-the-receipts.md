# After a longer period, spares get no receipts

- **Ids.** seats 10
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes: a live change from 10 ms to 2 s, and a power cut 14 s later. Expected: the controllers run after the resume. Got: all came back stopped, "since one disk may have been its last". No disk or host had been missing.
- **Cause (read):** `src/replica/roles/receipts.cpp:48` sets the next receipt in scans of the old period. That is up to 100 scans here, or 200 s.
- **Fix to try** is to set it anew when the period changes.
- **Test.** `tests/open/cases/longer_period_stops_the_receipts.py`, as an expected failure.
