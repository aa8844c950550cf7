# A rebuild with etcd numbers couplers' places afresh

- **Found by** a model tester of the operator's tools: a lead, from reading the code.
- **How it showed.** A coupler was removed and another added while the controller ran, in place 2. After a rebuild from a backup with an empty etcd, that one had place 1. Fields follow. A device that hosts drive directly keeps the places that it was given, so its couplers may get each other's outputs. That was not tried with such a device.
- **Cause.** Only revisions have such places, and that rebuild starts from the files.
- **Fix.** Open, and not attempted. The backup's revisions have the places, but no command puts them into an empty etcd. Doing that unasked would also bring back an old backup's revisions whenever etcd is lost later.
- **Test.** `test_a_rebuild_keeps_the_couplers_places`, an expected failure.
- **Cost.** None.
