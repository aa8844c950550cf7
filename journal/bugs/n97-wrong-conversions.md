# Values were converted wrongly, or changed their unit with no birth

Found by model testers of SCADA and of leads: `scada/register_conversions_are_wrong`, `leads/command_without_datatype_changes_sign`, `leads/time_to_ltime_brings_no_birth`.

- **Showed:** 12.4 was refused for an INT, 1234567936 read as 1234568000, 3,000,000,000 was written as a negative number, and 5000 ms became 5000 ns.
- **Cause:** only reads were rounded, a REAL went by its shortest decimal, a sign was guessed, and births compared only Sparkplug's types.
- **Fix:** the primary rounds a panel's number, since it knows the type. A REAL is made exact again, and a TIME is rounded. An unclear sign is refused. Any change of type brings a birth, and a queued time carries its unit.
- **Test:** `test_panel_writes.py`, `CommandValue.ASignIsNeverGuessed`, `CommandTest`.
- **Cost:** a REAL of 0.1 in an `LREAL` register reads 0.10000000149, as in the program.
