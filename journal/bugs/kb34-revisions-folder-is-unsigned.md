# KB34: whoever can write to a `revisions` folder chooses the programs

**Open.** **Found by** the feature's author, as a stated limit. docs/access.md says so where it gives the roles.

**Cause.** Only revisions in etcd are signed. There, a holder of `--deploy` can also have a host sign a revision with a later number, and store it after the token is revoked.
That takes write access to etcd, and the audit log has each signature.

**Why it was not changed.** Nothing was built. Every release has stored unsigned folders, and they must still open, so a forger would just leave the signature out. Refusing
revisions whose signer has gone would keep hosts from restarting on the newest one.

**Next.** Sign in folders too, and have the first signed deploy leave a mark in the keys folder, after which unsigned revisions are refused. Have a host sign only the number after its newest.

**Test.** `RevisionsFolderTest` in tests/e2e/test_own_tokens.py is expected to fail.
