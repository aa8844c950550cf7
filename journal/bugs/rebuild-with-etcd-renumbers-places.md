# A rebuild with etcd numbers couplers' places afresh

- **Found by** a model tester of the operator's tools: a lead, from reading the code.
- **How it showed.** A coupler was removed and another added while the controller ran, in place 2. After a rebuild from a backup with an empty etcd, that one had place 1. Fields follow. A device that hosts drive directly keeps the places that it was given, so its couplers may get each other's outputs. That was not tried with such a device.
- **Cause.** Only revisions have such places, and that rebuild starts from the files.
- **Fix.** If the places differ from the description's order, the backup has the maps in `plant.places.json`. A deploy to an empty etcd builds on them, and deletes the file.
  It is refused while hosts run such a controller in the description's order. The maps are not taken from the backup's `revisions`, which the documented rebuild deletes.
  Two other ways were weighed and not built. Putting those revisions into etcd would bring back old programs whenever etcd is lost later.
  Stating places in the description would need a way to describe removed couplers, since they leave the gaps.
- **Test.** `EtcdLayoutTest` in `test_backup_layout.py`.
- **Cost.** Such a plant needs `vplc deploy --stopped` before its hosts start. Hosts that are started first use the description's order until then, so the machinery must be off, as for any rebuild.
