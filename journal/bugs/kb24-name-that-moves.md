# A host's name that moved to another address was never followed

- **Found by** the list of known limits, as KB24.
- **How it showed.** The other hosts needed a restart.
- **Cause.** They asked again only for names that had no address.
- **Fix.** They ask for eight names each second, in turn.
- **Test.** `test_the_others_follow_a_name_that_moves`.
- **Cost.** Those look-ups. A segment's name that moves still needs a restart.
