# Two rooms and a witness

With three hosts in each of two rooms, the loss of one room left 3 controllers of 12 with no primary. Those had no couplers, so their hosts voted, as for stock devices, and the one voter was in the room that died.
No choice of voters in two places outlives both. A seventh host in a third place mended it, but took primaries like any other, so it had to be a full server on the devices' network.

| Option | Result |
|---|---|
| A new kind of process that only votes | Not built. Starts, receipts, writes and tokens also count hosts, and each would need its own case |
| A host that is always drained | Not built. A lone voter keeps off a drained host, `vplc drain --undo` would end it, and placement would still give it primaries |
| An ordinary seat that never takes a copy | Built. No rule of voting changes, since any seat may decline a copy, so no model does either |

A controller gets two seats in each room and the witness. Either room and the witness are then three of five, which is a majority for a start and two disks for a write. With six seats, the larger room would have half.
One with stock devices may have four seats at most, and gets three. A fourth would give it a spare, but would refuse writes after the loss of the room that has two.

A write needs two disks if three hosts could store it. So the witness does not count there: with one server in each room, the survivor makes writes and calls them unsaved, as the last of two hosts does.
