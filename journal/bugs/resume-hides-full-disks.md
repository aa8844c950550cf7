# A resume that failed for full disks gave another reason

- **Found by** a model tester of the disks: `x_full`.
- **How it showed.** One host of three was down, and the disk with the newest state refused writes. `vplc resume --force` said only that another host had a newer state, or that the third could not be asked.
- **Cause.** Of the hosts' answers, the command preferred one that named another host to that host's own final word. A host that it could not ask outranked that word too.
- **Fix.** It gives the answer of the host that was named, also beside one that it could not ask.
- **Test.** `test_a_resume_says_that_disks_refuse_writes`.
