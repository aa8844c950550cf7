# A stopped controller made its hosts think that they lacked a revision

- **Found by** the simulator's `reshape` family, once it knew of hosts that are behind. No release had it.
- **How it showed.** A host that had saved a stopped controller started and resumed nothing any more.
- **Cause.** The ledger's revision had given half of its bytes to the length of a stop, and the store still read all eight.
- **Fix.** It reads the field by its own type.
- **Test.** `QuickSet`, where `reshape` 2, 11 and 69 failed, among many.
