# Removing a silent host can leave a confirmed write on one disk

- **Found by** the simulator, once `reshape` let a disk forget and still demanded every write that two disks had confirmed: seeds 75004609 and 75010253.
- **How it showed.** Of three hosts one was drained, and the standby froze. A deploy removed that standby. The primary crashed with a damaged disk before it had another, and a resume went back to the drained host's old state.
  In the second history the seat went to another host, just after its copy had yielded.
- **Cause.** A deploy that removes a host asks only that the primary has saved the confirmed writes (`require_saved`). The removed disk had the second copy.
- **Open.** It was found too late to try a fix. The removed host's `retained.log` still has the write.
- **To try next.** Refuse the removal while a host that stays could be a standby, but is drained or has not saved yet.
- **Test.** `KnownBugDisks.AWriteOutlivesTheRemovalOfAHostAndOneDamagedDisk`.
