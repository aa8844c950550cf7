# A DIV block keeps EnableOut set after a division by 0

- **Ids.** engineer 12
- **State.** Open.
- **Found by** a model tester of real projects.
- **How it showed.** Infinity passed on through the blocks that it enabled. Another emulator clears the pin, and cites the help for version 35.
- **Cause.** vplc follows page 277 of 1756-RM003N, by which an enabled `DIV` sets `EnableOut`.
- **Fix.** Not changed. Two searches found only that page of the vendor's, and not the newer help. `vplc check` lists each wire from such an `EnableOut` as unconfirmed.
- **Test.** None. Which value is right is not known without a Logix controller or the newer manual.
