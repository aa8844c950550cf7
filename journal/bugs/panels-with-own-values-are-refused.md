# Panels that write only their own values get exception 6

- **Ids.** sizes 5
- **State.** Fixed.
- **Found by** a model tester, on real processes.
- **How it showed.** Forty panels with two registers each had 1,751 of 4,852 writes refused.
- **Cause.** The table of writes had 32 entries, and joined the oldest into one that belonged to nobody.
- **Fix.** It has an entry for each value that a panel can write.
- **Tests.** `NoneIsForgottenAndPanelsWithTheirOwnValuesRefuseNoOther` in `tests/replica/value_writes_test.cpp`.
