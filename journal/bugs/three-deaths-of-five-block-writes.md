# With three of five hosts up, one of them restarted, a controller takes no write

- **Ids.** leads 35
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes: Three deaths in turn, with no couplers, and the manual's remedy. It is a lead of seats. Known issue K31 names only three hosts. Expected: a confirmed write, or a deploy that removes the dead, as when that host was only frozen. Got: both exit with 1. With `--empty` it has an empty disk, and it is the same.
- **Cause (read):** A restarted seat becomes current only on the word of half of the members, itself not counted (`src/replica/start/recall.cpp`, `vouch`). Writes and steps need current seats.
- **Why no fix was made.** The three hosts that are up cannot tell this history from another. In that one the restarted host and the two silent ones were cut off together, and a forced resume there began a new run. The restarted host's disk was then put back or emptied.
  A write that was confirmed here would be lost there, and with no couplers nothing else knows of that resume. So any fix must assume that the disk has not gone back, or hear a fourth host. It was not modelled.
- **A second reader's verdict.** The argument holds for the promises as they stand, with two limits. It was checked against the code and the protocol, and not by a model.
  The two histories do look alike: three hosts of five may be resumed by force, and the restarted host is the only one that the two majorities share. The two current hosts, and any timer or tie-breaker, know nothing of that resume. An emptied disk is recognised, but that shows only that it may have forgotten.
  The first limit is that the other history needs a forced resume, since no start or plain resume goes without two of five. If the disk is whole, it also needs that disk to be put back before all hosts have caught up, which [the manual already assumes not to happen](../../docs/faults.md#what-vplc-assumes).
  So a whole memory could vouch here under today's assumptions. But the stated price of breaking that assumption is safe outputs, and it would become lost confirmed writes. That is a weaker promise, and so no fix.
  The second limit is that the argument rules out only a remedy that needs no operator. A deploy that removes the two hosts could take an operator's word that no resume was forced there. That would be a new option, and has not been tried.
- **What works.** `trust_disks = true` is that assumption. With it set beforehand, the script's write and deploy both succeed. The status could still say why writes wait.
- **Test.** `tests/open/cases/restarted_host_does_not_mend_three_deaths.py`, as an expected failure.
