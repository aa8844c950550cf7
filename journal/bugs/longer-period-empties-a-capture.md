# A longer period empties the capture of a fault just before it

- **Ids.** tools 13
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes. A deploy or rollback to a longer period within 2 s of a fault or condition. From 20 to 200 ms: "is still recording" for 15 s, and then most or all scans up to the cause are missing. Meanwhile no further condition gets an event.
- **Cause.** A capture's end was in scans of the old period, while the reel was trimmed to 10 s of the new one.
- **Fix.** A longer period scales what is left of each aftermath, and the reel keeps the scans of an open capture.
- **Test.** `RecorderTest.ALongerPeriodLeavesAnOpenCaptureItsScansAndItsTime`, and `tests/open/cases/longer_period_empties_a_faults_capture.py`.
