# A token for one tag could write every variable of a PROGRAM of that name

- **Found by** a model tester of clients: `token_writes_whole_program_through_namesake`. No release had it.
- **How it showed.** `PROGRAM Conveyor` had a BOOL `Conveyor`. A token for that tag wrote the unrelated `MaxSpeed`, by putting the name of the PROGRAM before it.
- **Cause.** A grant covered every name that begins like it, and a variable's name may now begin with its PROGRAM's.
- **Fix.** The host that makes the write also checks that the variable's memory lies within that of the listed tag.
- **Test.** `GrantInProgram.AListedTagCoversNoVariableOfAProgramOfItsName`.
- **Cost.** Two more look-ups for each write with such a token, outside the scan.
