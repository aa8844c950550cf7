# A longer period empties the capture of a fault just before it

- **Ids.** tools 13
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes. A deploy or rollback to a longer period within 2 s of a fault or condition. From 20 to 200 ms: "is still recording" for 15 s, and then most or all scans up to the cause are missing. Meanwhile no further condition gets an event.
- **Cause.** Traced. A mark's `last` is in scans of the old period, while `Track::review` (src/capture/track.cpp) trims the reel to `span_of` the new one.
- **Fix to try.** Cut all open marks when the period changes, and clear `kept_until`.
- **Test.** `tests/open/cases/longer_period_empties_a_faults_capture.py`, as an expected failure.
