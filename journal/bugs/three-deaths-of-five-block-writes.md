# With three of five hosts up, one of them restarted, a controller takes no write

- **Ids.** leads 35
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes: Three deaths in turn, with no couplers, and the manual's remedy. It is a lead of seats. Known issue K31 names only three hosts. Expected: a confirmed write, or a deploy that removes the dead, as when that host was only frozen. Got: both exit with 1. With `--empty` it has an empty disk, and it is the same.
- **Cause (read):** A restarted seat becomes current only on the word of half of the members, itself not counted (`src/replica/start/recall.cpp`, `vouch`). Writes and steps need current seats.
- **Fix to try** is to Name the case in the manual and the status, until K31 has a fix.
- **Test.** `tests/open/cases/restarted_host_does_not_mend_three_deaths.py`, as an expected failure.
