# A field that has missed a move drops the device's outputs briefly

- **Ids.** J6, U5, U6, U14, A9
- **State.** Open. [No fix is possible](../devices-without-a-fix.md) for outputs that stand still or cannot be read.
- **Found by** a model's review of the manual's limits.
- **How it showed.** A field that had died wrote `safe` once as it started. One that is misled, or a second copy, writes it until it has found the other writer. If the outputs cannot be read back, it never does.
- **Cause.** Take two histories. In one the field dies with a motor on, and the hosts go down too. In the other the motor is then moved and started, and the field is cut off. Its disk, its network and the device's answers are the same in both.
  The first needs `safe`, and the second forbids it. So the field takes the side on which outputs drop. A pair of hosts whose couplers were wrongly declared off likewise sees only a cut that it must ride through.
- **Test.** `test_a_field_that_died_leaves_a_moved_device_alone`, and `KnownBugSupersededPair.*` for the pair.
- **Second reader.** A second model thought that a device with its own watchdog needs no `safe` at the start.
- **Tried.** That write was left out for devices with an `own_watchdog`, and the change was undone. A model tester found that a field which came back at once, with no etcd and no hosts, then left a motor on for that whole time. Safe values other than 0 were never sent.
- **Why the field does not look first.** Some devices answer a read of their outputs with other data, such as their inputs, which is why `modbus/rivals.hpp` trusts a difference only if a write ends it. Outputs that change between two reads could be such data. A field that took them for another writer would leave a motor on for good, where today it drops outputs briefly. This is from reading, and nothing was built.
