# A ring faults in a rehearsal

- **Ids.** core3 10
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** Two controllers each divide by a constant of the other. One faults at the first start.
- **Cause.** The first rehearsal ran on the declared 0, and its fault counted.
- **Fix.** The values of a rehearsal that faults count as old ones: others rehearse on them, but nobody runs on them. The fault counts once it has lasted for two rounds of the ring, and at least two seconds. An endless loop counts at once, because each try would hold up its whole lane.
- **Test.** `test_it_starts_though_each_divides_by_the_others_value` and `test_a_fault_that_stays_is_reported_and_nobody_runs`.
