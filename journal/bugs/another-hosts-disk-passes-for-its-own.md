# A host takes another host's disk for its own sound one

- **Ids.** leads 4
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** After two disks were mixed up, a stopped controller started from its initial values. With clones, a plain resume lost a write.
- **Cause.** A log named its plant, but not its host.
- **Fix.** It names its host, in a record that every earlier release passes over. Another host keeps its states, and takes it for a lost disk.
- **Tests.** `LogOfAHost.*`, and `MixedUpTest` in `tests/e2e/starts/test_whose_disk.py`.
