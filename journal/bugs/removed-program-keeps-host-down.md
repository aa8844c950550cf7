# A host did not restart once a controller and its program had left the files

- **Found by** a model tester of the fix for restarts on an edited file: `deploy/removed_program_keeps_host_down`.
- **How it showed.** Before the first deploy, the host exited with "there is no file", naming a line that its description no longer had.
- **Cause.** It took the running hosts' description, but read that description's programs from its own, edited files.
- **Fix.** It takes their programs too, wherever its own differ or are missing. If no running host has one that it lacks, it leaves that seat empty, and logs why. Only if it has that controller's only seat does it wait for the file.
- **Test.** `test_edited_file.RemovedProgramTest`.
- **Cost.** Such a start asks every host for its programs.
- **What failed.** With the seat merely left out, the first deploy refused the host, so it still reports that seat's shape. And that deploy's first revision has the controller without sources, so the seat must stay empty under a revision too.
- **Open.** While the host of a controller's only seat waits so, its other controllers lack its seats. A placement cannot be without hosts. Next, try keeping the sources beside `started-from.toml`.
