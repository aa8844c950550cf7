# The reference load has hundreds of takeovers with no fault

- **Ids.** H32
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Shorter waits cost trips in hiccups and needless takeovers; the release's runs have 158 to 334 takeovers with no fault.
- **What is known.** Read: `hiccups` went from 0 trips and 13 takeovers to 15 and 76, in one pair of runs. A lane that sleeps through a shared stall may take over needlessly, and no test has that case. The three runs that held still had 26 to 36 degraded scans. See [late-claims.md](../late-claims.md).
- **Test.** None. It takes a whole machine of 32 quiet CPUs for minutes, and shows in some runs only. `vplc drill` at that size shows it.
