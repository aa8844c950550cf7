# The suite's audit ignored a resume after one fault

- **Found by** a model's review of the tests: KB38.
- **It showed** as an audit that passed whatever was lost.
- **Cause.** `needed_resume` was one of four findings that were put down to a slow machine.
- **Fix.** After a single fault it now fails the audit. `gap`, `link_lapse` and `slow_status` are deadlines on real time, which the suite asserts only in the simulator.
- **Test.** `test_audit.py`.
- **Cost.** None.
- **A check that was replaced.** The audit called every cycle in which the program did not run a lost count, outside a stop. A controller that waits for its standby now has such idle scans. For such a controller alone they pass, unless a coupler applied one.
