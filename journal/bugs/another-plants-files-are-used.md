# The amendments and tokens of another plant are used

- **Ids.** leads 3, leads 33
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** A foreign data folder took a controller off its hosts. After `vplc format` of a reused server, the other plant's tokens worked on every host.
- **Cause.** The list of a host's own files lacked `amendments`. Only the log said whose the folder was, and the format had the operator move that away.
- **Fix.** The file `started-for` names the plant too. A start and a format move the other files away if it names another. A format of a folder with neither moves the two files that spread to other hosts.
- **Tests.** `OtherPlantTest` in `tests/e2e/starts/test_whose_disk.py`.
