# After the commit, a host of 0.7.0 refuses a resume and blames the others

- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** Three hosts were upgraded and committed, and then killed. The first came back with 0.7.0 and a disk from before the commit. `vplc resume` said "No answer from host2, host3", which were up, and `vplc status` showed three hosts up and the controller `unknown`, until the first "is back". With 0.8.0 on that host, the resume worked and had the last write.
- **Cause.** The command asks any seat to restart the controller, and takes a refusal as final. The new hosts ignore the old one's surveys, so it hears nobody. To wait for that host is right, but the reason that is given is not. `--force` reached a new host, and restored the newest state.
- **Fix.** When a resume fails, the command asks the controller's hosts for their levels, and names one that cannot follow the others'.
- **Test.** `test_a_resume_after_the_commit_names_the_host_that_runs_the_release`.
