# A start narrows a negative count unasked, unless it is an array's first

- **Ids.** values 31
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A count of -5 became 0 after a change of `tool`.
- **Cause.** The plan noted one place, also within an array.
- **Fix.** It keeps the array's dimensions with the place.
- **Tests.** `OnlineChange.AStartAsksBeforeItNarrowsTheCountOfAnyElement`.
