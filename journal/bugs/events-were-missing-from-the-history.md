# Commands were missing from the history, and a capture lacked its cause

- **Ids.** H36
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Commands, restores and handovers were missing from the history, and a capture lacked its cause.
- **What is known.** The events went missing when a disk was emptied or put back within 3 s. The capture is seed 10256960, after a partition. It is not said whether the answers had warned of it, as A14 assumes. See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
