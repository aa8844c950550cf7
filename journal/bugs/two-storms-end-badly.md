# Open: two simulated storms end badly

**Found by** 54,000 fresh histories, of which only these failed. Neither has a wrong value. What follows is read from their traces, and no fix was tried.

| History | What happens |
|---|---|
| `storm` 97100749 | Hosts are parted while two standbys claim, and both couplers reboot. The owner had gone on alone, and yields its later scan to a claimant that lacks it. That one is granted every promise, but cannot prove that it has all released scans. Outputs stay safe until a resume, though no copy was destroyed |
| `vital` 97101699 | A host of two crashes with a spoilt disk, and late datagrams of its claim outbid the survivor. Both seats say `lost`. The survivor claims again 530 ms after the last fault, and runs on |

The second is like [KB10](kb10-lost-goes-on-by-itself.md). The simulator goes by the seats' roles, and `vplc status` weighs more, so whether an operator would read `lost` is not known.

- **To try next.** For the first, let an owner that has released scans alone yield only to a claim that has won. For the second, script it, and judge it by the status.
- **Test.** `KnownBugStorm.AControllerThatLostNoCopyComesBack` and `KnownBugStorm.SeatsThatAllSayLostDoNotGoOn`, expected failures.
