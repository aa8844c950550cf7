# A new global, PROGRAM or list took or reset another variable's value

- **Found by** model testers: `deploy/new_global_takes_retained_value`, `disks/new_global_takes_retained_value`, `language/second_program_resets_the_first`, `leads/second_list_resets_a_global`.
- **How it showed.** A deploy that only added a declaration moved a retained count into it, or reset a running sequence, and exited with 0.
- **Cause.** Values went by tag, and a tag gains a prefix when other declarations change.
- **Fix.** A layout now has each declaration's path, under a key that the id leaves out, and `find_successors` matches by that first. A tag also answers to its full name, and to its last word if that is unique, so links and panels outlast a second PROGRAM. A deploy that makes a tag mean another variable needs consent. A backup says which PROGRAM its names belong to.
- **Test.** `Identity.*`, `ChangedProgram.GivesANewGlobalNothingOfItsNamesake`.
- **Cost.** A state that 0.4.0 stored has no paths. If an edit makes one of its plain names ambiguous, the start asks for consent and drops that value.
- **What failed.** Full names in backups would have stopped a backup from serving a renamed PROGRAM. Dropping an unknown prefix at a restore could put a removed structure's member into a variable of that name.
- **What a tester of the fix found.** Answering to the last word went too far. A write to a removed name reached a block's output, a restore filled another PROGRAM's namesake, and a state of 0.4.0 was ambiguous beside one. A unit's own variables now have no short name, and a restore takes none (`LocatedInBlock.NeverStandsForAPlainName`, `ChangedProgram.GivesAnotherProgramsVariableNothingOfOneThatIsGone`).
