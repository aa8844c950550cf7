# Removing a silent host can leave a confirmed write on one disk

- **Found by** the simulator, once `reshape` let a disk forget and still demanded every write that two disks had confirmed: seeds 75004609 and 75010253.
- **How it showed.** Of three hosts one was drained, and the standby froze. A deploy removed that standby. The primary crashed with a damaged disk before it had another, and a resume went back to the drained host's old state.
  In the second history the seat went to another host, just after its copy had yielded.
- **Cause.** A deploy that removes a host asks only that the primary has saved the confirmed writes (`require_saved`). The removed disk had the second copy.
- **Fix.** With three hosts or more, the primary also says `writes_unsaved` until some member's disk has every confirmed write. A member never loses its seat, so two disks that stay have them.
  Removing a host and sharing out seats both go by that flag, and ask again once the seat is closed.
- **Test.** `Seats.AHostIsNotRemovedUntilTwoDisksThatStayHaveTheConfirmedWrites`. It replaces the test of one seed, which any change to the protocol gives another history.
- **Cost.** The removal is refused while the controller has no standby, even if a drained host's disk happens to have the writes. Any other deploy waits a few seconds longer for such a controller to settle.
  Replacing one of two hosts still rests on the other's disk, as every write does that it confirms alone.

## The last disk of two

`reshape` 83006627 replaced one host of two. Before the new one was ever up, the other's disk was emptied and the couplers lost power. The controller began again from initial values, unasked.
In 85000629 that disk was damaged instead, and the resume lost a write.

- **Cause.** Two empty disks, couplers that know nothing and a revision are also all that a new controller has.
- **Wrong guess.** This was first written off as having no fix, since a plant that is rebuilt from a backup looks the same and must start. A second model pointed out that they differ once the revision says more.
- **Fix.** A deploy that leaves a controller one of its hosts names it in `have_run`, until a later deploy sees it on two disks. With no state it is then `lost`, and the resume says that all retained values are lost.
  A backup's `NUMBER.started` cancels that, so a rebuilt plant starts by itself.
  There were two ways past the mark: [a boot without etcd](last-disk-without-etcd.md), and [two stopped deploys](last-disk-after-two-stopped-deploys.md).
- **Tests.** `test_last_disk`, and `LastDisk.*`. The rule only forbids a start, and the model has no revisions, so `spec/` is as it was.
- **Cost.** One resume if such a change was made with `--stopped` to a plant that had never run, or if all disks are emptied on purpose before the next deploy.
  That resume numbers cycles from the start, as nothing is left that dates the first run.

### Open: the write

Until the new host has a copy, confirmed writes are on one disk, as are all that the last host of two confirms. If that fails they are lost, and the resume names the disk. The removed host's `retained.log` still has what it held.
Seed 85000629 passes now only because its history has changed. `KnownBugLastDisk` shows the loss.

Not built: a third seat for the length of the change, so that the new host has a copy before the old one leaves. A running controller's number of seats cannot change, since majorities count it.
Nor would it help where the old host is dead, and a host of two cannot be drained. Refusing the change would be for good.
