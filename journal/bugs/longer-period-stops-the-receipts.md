# After a longer period, spares get no receipts

- **Ids.** seats 10
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes: a live change from 10 ms to 2 s, and a power cut 14 s later. Expected: the controllers run after the resume. Got: all came back stopped, "since one disk may have been its last". No disk or host had been missing.
- **Cause (read):** `src/replica/roles/receipts.cpp:48` sets the next receipt in scans of the old period. That is up to 100 scans here, or 200 s.
- **Fix.** The next receipt is due as soon as the period changes. The seeded test found the same mistake in the rounds that test multicast, which after a change from 25 ms to 2 s paused for minutes. Their wait is now rescaled.
- **Test.** `NewSettings.APlantThatWasChangedToThemBehavesAsOneThatBeganWithThem`, which compares two plants by their messages of each kind, a takeover, the loss of all standbys and the watchdog. Also `tests/open/cases/longer_period_stops_the_receipts.py`.
