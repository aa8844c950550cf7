# An added link resends a large one

- **Ids.** takeover 9
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use: a deploy adds one BOOL with a `substitute` beside a table of 248 KB from the same sender. The link has 100 Mbit/s, and a quicker controller leaves these a fifth of it. Expected no halt. Got all three receivers with their outputs safe. The same links from another sender did nothing.
- **Cause, read.** Any other list makes a new, empty `Intake` (src/replica/exchange/inflow.cpp:86). It is prepared only for a new link that is vital, and its bundle is guessed only in a new epoch (line 133).
- **Fix.** A change waits for each bundle that replaces one with a valid link, and the new bundle starts from the values of the old. [The decision](../links-through-changes.md).
- **Test.** `LargeLinks.StayValidWhileAnotherIsAddedBesideThem`, and `tests/open/cases/added_link_resends_a_table_and_halts_receivers.py`.
