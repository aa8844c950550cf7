# A member at %M undid assignments to that memory

- **Found by** a model tester of clients, with `wired_memory_member_undoes_assignment`.
- **How it showed.** A bit that the program set within the word of a block's member was FALSE after every scan.
- **Cause.** The whole member was copied back after the scan, changed or not.
- **Fix.** Only the bits of integers, and the other single values, that changed in the member are copied back. The member then gets the result.
  Output members have [a fix of their own](wired-output-covers-variable.md).
- **Test.** `WiredMemory.GetsOnlyWhatItsMemberChanged`.
- **Cost.** Two more copies and a comparison of each such member in a scan. A bit that every scan sets by one name and clears by the other
  now alternates, where the member used to win. A real that changes only between 0.0 and -0.0 counts as unchanged.
  A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
