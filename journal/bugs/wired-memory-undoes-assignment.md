# A member at %M undid assignments to that memory

- **Found by** a model tester of clients, with `wired_memory_member_undoes_assignment`.
- **How it showed.** A bit that the program set within the word of a block's member was FALSE after every scan.
- **Cause.** The whole member was copied back after the scan, changed or not.
- **What failed.** Copying back only the bits that changed. It took "as before" for "not assigned". A model tester of that fix showed a bit that alternated (`wired_alarm_flickers`),
  503 from assignments of 3 and 500 (`wired_number_is_blended`), and a copy that used up the budget of steps (`wired_array_uses_step_budget`).
- **Fix.** A member that some code names as a target is copied back whole, and assigned variables within it share its memory, [as at `%Q`](wired-output-covers-variable.md).
  Any other can change only by a pointer or a copy of its owner, so only its changed values are copied back, whole and outside the budget. Each member then gets the result.
- **Test.** `WiredMemory.*`.
- **Cost.** One more copy of an assigned member in a scan. Two more, and a comparison, of any other.
  A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
- **Still open.** An assigned member wins over a wider variable that it lies in, and over another member there, as in 0.4.0. That draws a warning. `KnownBugWiredMemory.IsClearedByAWiderVariable` shows it.
  A member that only a copy of its owner sets can still alternate with another name's assignment.
  The cure is for a block's code to reach the member through its address, which changes the layout of instances. It was not built.
  A member also wins over the variables within it where [it cannot share its memory](shared-variable-leaves-its-area.md).

## Open: the warning can be hidden

A variable at the member's own address gets only the warning that two variables have one address, since a position keeps one warning. A model tester found it (`unshared_warning_is_hidden`).
The value is as in 0.4.0. `KnownBugWiredMemory.IsSaidToWinOverAVariableAtItsOwnAddress` shows it.
