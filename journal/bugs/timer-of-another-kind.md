# A TOF that a deploy made a TON was done at once

- **Found by** a model tester of clients, with `timer_of_another_kind_is_done_at_once`.
- **How it showed.** With `PT := T#1h` and the input on for a second, `Q` was TRUE and stayed so.
- **Cause.** Any two types with members are carried by their members' names, and `TON`, `TOF` and `TP` share all of theirs.
- **Fix.** Timers of different kinds are unrelated types, so the instance has its initial value. `TON` to `TON_LTIME` is still carried.
- **Not changed.** A count means the same in each counter. A new `R_TRIG` or `F_TRIG` can fire in its first call just as a carried one can.
- **Test.** `ChangedBlock.BeginsAnewAsATimerOfAnotherKind`.
- **Cost.** For a retained timer such a change needs `--accept-loss`.
