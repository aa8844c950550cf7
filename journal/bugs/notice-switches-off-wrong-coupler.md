# A notice switched off the wrong coupler

- **Found by:** A model tester of the fixes to fields: `notice_switches_off_wrong_coupler`. No release had it.
- **Showed as:** After a coupler had been removed, a field started on the newest file, with no etcd and no cache. It switched off another coupler, which the program drove.
- **Cause:** A notice names couplers by the hosts' numbers, where a removed one keeps its own. The file gave that number to the next.
- **Fix:** A notice has a digest of the couplers that the controller was built with, `numbering_of`. A field with another takes only the period from it.
- **Test:** `test_it_keeps_a_coupler_to_which_its_file_gives_a_removed_ones_number`.
- **Cost:** Such a field does not let go of a device that a later deploy removes, until it reads the revisions.
- **Not chosen:** Only sparing couplers that are driven. One that has just come on, or whose program is stopped, is not.
