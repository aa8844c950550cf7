# A DIV block keeps EnableOut set after a division by 0

- **Ids.** engineer 12
- **State.** Open only in that no recording confirms the new meaning.
- **Found by** a model tester of real projects.
- **How it showed.** Infinity passed on through the blocks that it enabled.
- **Cause.** vplc followed the table on page 277 of 1756-RM003N, by which an enabled `DIV` sets `EnableOut`.
- **Fix.** Under the rules of 0.9, an arithmetic block clears it if `Dest` is infinite or not a number. The same manual defines the pin as "The instruction produced a valid result", as on page 540, and another emulator clears it, citing the help for version 35. Twelve searches did not find that page of the help. Since the manual of 2011 can be read both ways, `vplc check` still lists each wire from such a pin as unconfirmed.
- **Test.** None can show which value is right without a Logix controller. `LogixSheets.ABlockWhoseResultIsNoNumberEnablesNoOther` holds the one that was chosen.
