# A retained variable with an address, in a block, was lost

- **Found by** model testers of the disks and the language: `disks/located_retain_in_block_is_lost`, `language/located_retain_in_block_is_not_kept`, `language/wired_memory_member_loses_its_value`.
- **How it showed.** The count was 0 after a clean stop or a deploy, and was in no backup. A member at `%M*` also lost its initial value and confirmed writes.
- **Cause.** A block's located variable was neither a member nor a tag. A wired member has two places, and only the one that each scan overwrites was kept.
- **Fix.** Such variables are tags, named `Unit.Variable`, so layouts, backups and every check of tags see them. The two places of a wired member are a `Twin`: whatever sets one sets the other, and forces and links act on the address.
- **Test.** `LocatedInBlock.*`, `WiredMember.*`, `ChangedProgram.SavesTheLocatedVariablesOfBlocks`.
- **Cost.** A program whose `%M*` member has an initial value gets another id.
- **What failed.** Dropping the copy from the address would have been simpler, but changes the C and loses writes to a variable that overlays it.
