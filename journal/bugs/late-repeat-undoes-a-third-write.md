# A panel's held-up repeat overwrites the third identical write

- **Ids.** H1
- **State.** Fixed.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stayed of [a panel's late write](panels-late-write-undoes-another-protocols.md). A late 50 replaced an 80 that another panel had entered three times.
- **Cause.** The third write of one value counted as a cycle, which a repeat could overwrite, so that a cycle kept nobody out.
- **Fix.** A repeat gives way to every write. In return the refused panel gets a turn, in which the writes of a cycle wait unconfirmed. See [one order of commands](../one-order-of-commands.md#panels-setpoints).
- **Tests.** `tests/open/cases/late_repeat_undoes_a_third_write.py`, `tests/replica/value_writes_test.cpp`, `test_a_repeat_gets_past_a_cycle_with_no_pause`, and `setpoint-easy-repeat` in `spec/panels`.
