# With three of five hosts up, one of them restarted, a controller takes no write

- **Ids.** leads 35
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes: Three deaths in turn, with no couplers, and the manual's remedy. It is a lead of seats. Known issue K31 names only three hosts. Expected: a confirmed write, or a deploy that removes the dead, as when that host was only frozen. Got: both exit with 1. With `--empty` it has an empty disk, and it is the same.
- **Cause (read):** A restarted seat becomes current only on the word of half of the members, itself not counted (`src/replica/start/recall.cpp`, `vouch`). Writes and steps need current seats.
- **Why no fix was made.** The three hosts that are up cannot tell this history from another. In that one the restarted host and the two silent ones were cut off together, and a forced resume there began a new run. The restarted host's disk was then put back or emptied.
  A write that was confirmed here would be lost there, and with no couplers nothing else knows of that resume. So any fix must assume that the disk has not gone back, or hear a fourth host. No second reader has checked this argument, and it was not modelled.
- **What works.** `trust_disks = true` is that assumption. With it set beforehand, the script's write and deploy both succeed. The status could still say why writes wait.
- **Test.** `tests/open/cases/restarted_host_does_not_mend_three_deaths.py`, as an expected failure.
