# A state is saved under the layout of an earlier program with the same id

- **Ids.** values 1, values 2
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** After a deploy that only reordered enumerators, a clean restart reordered a confirmed write. After one that only renamed the PROGRAM, a later start lost all retained values.
- **Cause.** The id left out names that a carry goes by, and a seat keeps the first program of an id.
- **Fix.** Under the rules of 0.9 the id covers the whole layout. See [the design](../one-carry.md).
- **Tests.** `OnlineChange.GivesAnotherIdToAllThatAStateIsSavedBy`.
