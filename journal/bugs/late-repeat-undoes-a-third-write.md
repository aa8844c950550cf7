# A panel's held-up repeat overwrites the third identical write

- **Ids.** H1
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stays of [a panel's late write](panels-late-write-undoes-another-protocols.md). A late 50 replaced an 80 that another panel had entered three times.
- **Cause.** The third write of one value counts as a cycle, which keeps no other client out. See [one order of commands](../one-order-of-commands.md).
- **Fix to try.** None is known that still lets anybody past a client which writes in a cycle.
- **Test.** `tests/open/cases/late_repeat_undoes_a_third_write.py`, as an expected failure.
