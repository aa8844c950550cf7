# Another plant's disk won a resume over two good ones

- **Found by** a model tester of the core: `foreign_disk_wins_a_resume`.
- **How it showed.** One host of three had the log of a test bench that was first started after the real plant. `vplc resume --lost` ran the machine on the bench's values, and set the two good states aside.
- **Cause.** Of two births a resume took the later, however few seats had it. The tests had only a foreign disk that was older.
- **Fix.** Every first run is recorded by a majority. So the birth of which a majority have whole memories is the plant's, and a resume takes that.
  With no such birth it is refused, even if forced, and names the hosts of each.
- **Test.** `ForeignDisk.AYoungerOneWinsNoResumeOverAMajority` and `ForeignDisk.WithNoMajorityNotEvenAForcedResumeChooses`.
- **Cost.** On two hosts, or beside a dead one of three, a disk from before a rebuild must be moved away by hand before a resume.
- **Weighed.** To count every seat that has the birth. But former hosts that return, or old logs that are put back, could then outvote the latest run. Their memories are not whole.
- **Left.** If no other disk has any state, the foreign one is all that a resume can find, and it takes that.
