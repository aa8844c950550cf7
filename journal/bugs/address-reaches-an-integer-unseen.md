# Variables move under an address in an integer, unasked

- **Ids.** leads 41, H3, values 11, values 12, values 13
- **State.** Fixed.
- **Found by** a model tester of leads, and one of values.
- **How it showed.** The program then overwrote a confirmed retained value. It happened in a deploy if the address had passed through a function or a temporary, or if only the last array's elements grew. A start and a restore never asked.
- **Cause.** Only a direct assignment was seen, only a first element's move counted, and only online.
- **Fix.** The compiler follows each address through assignments, calls and pointers. Any change of layout then needs consent. So does a start or a restore, if such an integer is retained.
- **Tests.** `OnlineChange.SeesAnAddressReachAnIntegerByAnyWay`, `AsksBeforeTheLastArrayGrowsUnderAnAddress` and `OnePlan.ARestoreAndAStartAskBeforeTheyBringBackAStaleAddress`.
- **See also** [addresses among copied bytes](address-in-a-copied-structure-is-not-seen.md).
