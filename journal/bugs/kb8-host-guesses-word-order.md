# A host that was started on a block with no `word_order` guessed (KB8)

- **Found by** a model reader of the journal.
- **How it showed.** Only `vplc check` and `vplc deploy` refused it. A host that was started from the files took the low word first, and a REAL of a device that sends the high word first was nonsense.
- **Cause.** The test was in `check_programs`, which a host does not call.
- **Fix.** `load_programs` makes it too, except for a revision of an earlier release, which must start as it did.
- **Test.** `Modbus.AHostRefusesToGuessAWordOrder`.
