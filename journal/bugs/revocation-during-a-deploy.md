# A revocation during the holder's deploy left one host on a void revision

- **Ids.** tools 7
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** The other hosts called it void. Once it was deleted, every deploy was refused, since that host was ahead.
- **Cause.** The host that stored the revision kept a copy unchecked.
- **Fix.** It reads the revision back, and drops its copy if that is void by then. A later revocation finds the revision in the archive, and counts it as used.
- **Test.** `test_no_host_keeps_a_revision_whose_token_was_revoked_on_its_way` in tests/e2e/deploy/test_interruptions.py.
