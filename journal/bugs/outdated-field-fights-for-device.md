# A field without etcd went on writing to a device that had moved

- **Found by:** A model tester of clients: `outdated_field_fights_for_moved_device`.
- **Showed as:** The old field wrote `safe` between the new field's outputs, so a motor was sent 011011011, and fed its watchdog.
- **Cause:** A field wrote `safe` at each `poll` for as long as its own revision gave it the device.
- **Fix:** While it cannot read the revisions, a field leaves a device that has taken `safe` and that no host has named in a frame for 2 s, a watchdog and a period.
  If hosts still send to the segment, as after the removal of one coupler, it only reads, so that they can take the coupler up again. Otherwise it sends nothing.
  Only a host's frame ends that. Were etcd's return to end it, the field would write once more before it had taken the revision up.
- **Test:** `test_field_behind`.
- **Cost:** When a field loses both its hosts and etcd, devices go from `safe` to what their own watchdogs do, as when the field stops, and `stay_safe` ones need a reset even if they were halted.
  The field stores one more time for each datagram.
- **Notes:** A check in the deploy cannot do this. A field that is cut off looks like a dead one, and a dead field is the best reason to move a controller.
- **No fix:** The old field still writes `safe` during its wait, and once after a restart or a failed request. A field that restarts with no etcd and hears no host cannot tell a device
  that has moved from one that its own crash left on, and the second needs that write. The reads of a removed coupler feed a watchdog that any request feeds.
  The end of `test_it_leaves_a_device_that_has_moved_to_another_field` shows that write, as an expected failure.

## Checked by a second model

**It holds** for a field that died while it drove the device: the two histories then leave it the same disk, and it hears nobody in either. A field that had already left the device safe could note that on its disk, and spare the write after a restart. That was not built.
