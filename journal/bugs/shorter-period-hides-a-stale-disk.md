# A shorter period hid a stale disk from a resume

- **Ids.** seats 16
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A host died, 15 s later a deploy changed the period from 1 s to 20 ms, and the power failed. The resume ran the machine. With the period unchanged it came back stopped.
- **Cause.** A disk counts as stale if it is five seconds behind. Those were turned into scans by the period of the newest state, though most of the missed scans were long ones.
- **Fix.** Each copy notes the cycle of a change to a shorter period, and the former period, in its start record. A resume counts the scans before that cycle at their own length. The ledger has no spare byte, and a date in each receipt would have changed two messages as well.
- **Cost.** The log has a new kind of start record, which is written only from level 0.9 on. A copy that is recruited more than two of the old periods after the change has no note of it, and goes by the old rule.
- **Tests.** `Receipts.AShorterPeriodHidesNoStaleDisk`, and `tests/open/cases/shorter_period_hides_a_stale_disk.py`.
