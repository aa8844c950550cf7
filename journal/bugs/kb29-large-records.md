# With 64 KB records at 2 ms on 1 Gbit/s, one fault degrades a scan or trips

- **Found by** the simulator: `single` 90001212, 90005823 and 72003084, `crowd` 90064001, `deploy` 90078949. KB29.
- **Cause.** Two such records do not fit in a period, so the second standby is behind when the first fails.
- **Open.** Only pinned. To wait for the second would miss the deadline.
- **To try next.** Let the first standby pass the record on, over its own link.
- **Test.** `KnownBugDeadlines.OneFaultDegradesNoScanWithLargeRecordsOnAGigabitLink`.
