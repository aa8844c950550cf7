# A host did not restart once a controller and its program had left the files

- **Found by** a model tester of the fix for restarts on an edited file: `deploy/removed_program_keeps_host_down`.
- **How it showed.** Before the first deploy, the host exited with "there is no file", naming a line that its description no longer had.
- **Cause.** It took the running hosts' description, but read that description's programs from its own, edited files.
- **Fix.** It takes their programs too, wherever its own differ or are missing. If no running host has one that it lacks, it [leaves that seat empty](left-seat-is-counted-on.md). Where it has a controller's only seat, it keeps the sources in `started-with.json`, and takes those.
- **Test.** `test_edited_file.RemovedProgramTest`.
- **Cost.** Such a start asks every host for its programs.
- **What failed.** With the seat merely left out, the first deploy refused the host, so it still reports that seat's shape. And that deploy's first revision has the controller without sources, so the seat must stay empty under a revision too.
- **Notes.** Programs of shared controllers are not kept so, since other hosts may have been restarted on later ones meanwhile. If the copy is gone as well as the file, the program exists nowhere, and the host says which file it waits for.
