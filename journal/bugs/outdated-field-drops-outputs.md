# A field that has missed a move drops the device's outputs briefly

- **Ids.** J6, U5, U6, U14
- **State.** Open for devices that state no `own_watchdog`, and for a second copy of a field. No fix is possible for what [two](two-fields-fight-without-end.md) [fixes](stopped-field-drops-a-moved-motor.md) and the one below have left.
- **Found by** a model's review of the manual's limits.
- **How it showed.** A field that had died wrote `safe` once as it started. One that is misled, or a second copy, writes it until it has found the other writer. If the outputs cannot be read back, it never does.
- **Cause.** Take two histories. In one the field dies with a motor on, and the hosts go down too. In the other the motor is then moved and started, and the field is cut off. Its disk, its network and the device's answers are the same in both.
  The first needs `safe`, and the second forbids it. So the field takes the side on which outputs drop. A pair of hosts whose couplers were wrongly declared off likewise sees only a cut that it must ride through.
- **Test.** The expected failure is `test_a_field_that_died_leaves_a_moved_device_alone`. tests/e2e/devices/test_dead_field.py has the part that is mended.
- **Second reader.** A second model found that a device with its own watchdog needs no `safe` at the start.
- **Fix.** A field treats a device with an `own_watchdog` as one that it has left safe, and sends it nothing until the revisions or a primary confirm it.
