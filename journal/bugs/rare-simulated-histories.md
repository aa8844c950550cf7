# Rare simulated histories that no fix has ended

- **Ids.** H35
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Rare simulated histories that the known issues omit: 14 periods to settle, a cut member that wins, a primary that runs alone.
- **What is known.** The table "Left". Eleven failing `deploy` histories were also matched to known issues by their fault, and not traced (journal/bugs/restarted-field-leaves-a-leaving-coupler.md). See [rare-failures.md](../rare-failures.md).
- **Test.** None. Each came once in very many random histories, and their seeds give other histories with each change to the protocol.
