# A write or restore changed constants, shifted arrays and cut strings

- **Found by** model testers: `api/restore_and_write_change_a_constant`, `disks/restore_overwrites_constants`, `disks/restore_shifts_arrays_and_cuts_strings`, `api/long_string_in_structure_is_cut`, `scada/text_in_structure_is_cut_silently`. A later tester of the clients added wrapped typed numbers, dates taken as arithmetic, a REAL rounded twice, and one bit of a subrange.
- **How it showed.** Each was confirmed, and stored something other than what was given.
- **Cause.** Inside a structure or array, a client's value was read as leniently as a program's initial value. A backup had no indexes.
- **Fix.** `Checker::write_given` refuses at any depth what would be cut or wrapped. A write may repeat a constant but not change it, and a restore passes over it. A backup gives each array's range.
- **Test.** `GivenValue.*`, `ChangedProgram.*`.
- **Cost.** Backups are laid out differently, and 0.4.0 cannot read those with arrays. An older backup has no ranges, so its arrays are still filled from their first element.
