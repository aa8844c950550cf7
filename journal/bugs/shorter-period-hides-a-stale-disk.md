# A shorter period hides a stale disk from a resume

- **Ids.** seats 16
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes: a dead host, a live change from 1 s to 20 ms, and a power cut within about five seconds of that. Expected: it comes back stopped, as it does with the period unchanged. Got: the machine runs, though that host had been down for 16 s. No stop was lost in this run, but the guard against that did not act.
- **Cause (read):** `src/replica/start/evidence.cpp:46` turns five seconds into scans by the period of the newest state. The scans that the stale disk has missed were mostly long ones.
- **Fix to try** is to keep the cycle of the last change of period in the ledger, and count a disk from before it as stale.
- **Test.** `tests/open/cases/shorter_period_hides_a_stale_disk.py`, as an expected failure.
