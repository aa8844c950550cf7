# A field without etcd goes on writing to a device that has moved

**Open** while nobody can tell the old field: neither the new one nor the first three hosts reach it.

- **Found by:** A model tester of clients: `outdated_field_fights_for_moved_device`.
- **Shows as:** The old field writes `safe` between the new field's outputs, so a motor is sent 011011011, and feeds its watchdog.
- **Cause:** A field writes `safe` at each `poll` for as long as its own revision gives it the device.
- **Tried:** A field that could not read the revisions left a safe device that no host had named for 2 s, a watchdog and a period. It only read it while hosts sent to the segment, and otherwise sent nothing.
  That [harmed devices that had never moved](left-device-is-neglected.md). Nor did it end the fight: after one failed read the old field wrote `safe` for 2.6 s again,
  and its reads kept throwing the new field off a device that takes one client (`outdated_field_reads_keep_moved_device_tripping`).
- **Why it was undone:** This bug takes a deploy that moves a device away from a field that is alive but cut off, and the operator can stop that field first. The new ones took only an outage of hosts and etcd, which nobody plans.
- **Notes:** A check in the deploy cannot do this. A field that is cut off looks like a dead one, and a dead field is the best reason to move a controller.
  Nor can silence: a field that restarts with no etcd and hears no host cannot tell a device that has moved from one that its own crash left on, and the second needs `safe`. A second model confirmed that.
- **Fix, for a device that a controller gives up:** Its owner's `wire::Notice` names the couplers that are removed and vote no more. A field that cannot read the revisions lets go of those, until another notice or a revision says otherwise.
- **Fix, for a controller that moves:** The revision keeps its former segments, and the new field's `Herald` tells them its revision's number. Only a field that is stuck at a lower one heeds that,
  so an outdated field cannot dismiss a newer one.
- **Fix, for a controller that is removed, or a new field that is down or out of reach:** Hosts can derive any controller's key, so the first three are heralds too, while they can read the revisions.
- **No fix** for a field that gets no packet at all. In one history its device has moved, and it must stop writing. In the other nothing has moved, hosts and etcd are down, and the device needs `safe`, as after its own power cut.
  The field has the same files and the same datagrams in both. The device's registers tell nothing either, since outputs that are not safe are just what a crash or a reboot leaves.
- **Also open:** A field that goes by a file with [other numbers](notice-switches-off-wrong-coupler.md) than the hosts' heeds no owner. Next: name the removed devices in the notice by their addresses.
  No herald speaks to an address that a deploy has used again. And a field that reads an etcd which was put back to its own revision takes itself for current, and heeds none.
  These three are expected failures in `test_field_behind`: `test_it_leaves_a_given_up_device_though_its_file_has_other_numbers`, `test_it_leaves_a_device_whose_segment_address_another_controller_has_got` and `test_so_it_does_if_the_field_was_down_for_the_move`.
- **Cost:** Up to eight datagrams a second to each former address. An old field that restarts writes `safe` until the next. After a rollback it needs etcd or a restart.
- **Test:** `test_it_leaves_a_device_that_has_moved_to_another_field`, an expected failure with no hosts and no new field, `test_it_leaves_the_device_of_a_controller_that_was_removed`, `test_it_leaves_a_device_once_the_new_field_reaches_it`, and `test_it_leaves_a_device_that_a_running_controller_has_given_up`.
