# A primary that has missed a deploy mistakes what is a press

- **Ids.** history 9, scada 2a, scada 2b
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** A press was confirmed and stayed on for good. After a deploy that took `momentary` away, a confirmed TRUE was lost.
- **Cause.** The primary's host goes by its own description, and did so though it knew of a later one.
- **Fix.** While it is behind, it takes no write of TRUE, or of an array or structure, unless that is a stop. The relay keeps trying, which covers the moments of a deploy. A Stop button that only the missed revision has made momentary stays TRUE, which leaves the machine stopped.
- **Tests.** `test_a_primary_that_has_missed_a_deploy_takes_no_press` in `tests/e2e/calls/test_outdated_presses.py`.
