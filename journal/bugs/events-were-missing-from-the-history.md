# Commands were missing from the history, and a capture lacked its cause

- **Ids.** H36
- **State.** Open for the capture and the handovers. The cause that fits the commands and restores is [fixed](confirmed-command-lacks-its-event.md).
- **Found by** a model that read the journal and the manual.
- **How it showed.** Commands, restores and handovers were missing from the history, and a capture lacked its cause.
- **What is known.** The events went missing when a disk was emptied or put back within 3 s. The capture is seed 10256960, after a partition. It may have been that of [a deposed primary's false trip](history-tells-of-a-trip-that-never-was.md), whose scan is never released, but that is not shown. By reading, a second host had a command's event only in its memory for up to a second after the answer, so the death of all hosts left it on one disk. A handover is no command, and is saved within a second. See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
