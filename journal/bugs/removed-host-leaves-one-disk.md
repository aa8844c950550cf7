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

## No fix: the last disk of two

`reshape` 83006627 replaced one host of two. Before the new one was ever up, the other's disk was emptied and the couplers lost power. The controller began again from initial values, unasked.
In 85000629 that disk was damaged instead, and the resume lost a write.

The hosts then have two empty disks, couplers that know nothing, and a revision. So have those of a plant that is rebuilt from a backup, which must start by itself.
With two seats the new host can get no copy before the old one has left, so a refusal would be for good. The removed host's `retained.log` still has the state.
Open, as `KnownBugLastDisk`.

## Checked by a second model

**It does not show that no fix is possible.** The two plants look alike only by what is recorded now. The revision that replaces a host could say that the controller has run, and a backup could leave that out, or a rebuilt plant could need one resume.
That would end the unasked start. The lost write needs the old disk's state to reach the new host first, as by a third seat for the length of the change. Neither was tried.
