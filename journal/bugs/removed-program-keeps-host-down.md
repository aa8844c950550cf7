# A host did not restart once a controller and its program had left the files

- **Found by** a model tester of the fix for restarts on an edited file: `deploy/removed_program_keeps_host_down`.
- **How it showed.** Before the first deploy, the host exited with "there is no file", naming a line that its description no longer had.
- **Cause.** It took the running hosts' description, but read that description's programs from its own, edited files.
- **Fix.** It takes their programs too, wherever its own differ or are missing. If no running host has one that it lacks, it says which file to put back, and keeps trying.
- **Test.** `test_edited_file.RemovedProgramTest`.
- **Cost.** Such a start asks every host for its programs.
- **Open.** While it waits so, its other controllers lack its seats. Next, try keeping the sources beside `started-from.toml`.
- **Rejected.** Starting without that seat: the first deploy refuses a host whose seats are not those of the running description.
