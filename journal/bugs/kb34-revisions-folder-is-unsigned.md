# KB34: whoever could write to a `revisions` folder chose the programs

Fixed for the folder. A signature that a deployer has put by is **Open**.

- **Found by** the feature's author, as a stated limit.
- **Cause.** Only revisions in etcd were signed.
- **Fix.** A revision in a folder begins with its signature, as a member of its JSON that earlier releases pass over. So it is stored in one step, and backups and copies keep it.
  A forger would leave it out, so the first deploy with the hosts' keys leaves a mark among them, after which that is refused. The mark lists the digests of the revisions that were there, and no stored file is rewritten.
- **Tests.** `test_signed_folder`, and `RevisionsFolderTest` in tests/e2e/test_own_tokens.py.
- **Cost.** After the mark, a revision that an earlier release's command records needs `vplc deploy --sign`. No mark is made while a host of such a release answers.
  A backup that is restored beside keys from before the token's replacement needs it too.
- **Open.** A holder of `--deploy` can have a host sign a later number, and store that revision after the token is revoked. That takes write access to etcd or the folder, and the audit log has each signature.
  Not tried. Signing only the next number would still leave one. Refusing revisions whose signer has gone would keep hosts from restarting on the newest.
  Next, have a revocation record the newest number, and the signature name its holder. `test_a_signature_does_not_outlast_the_token_unused` is expected to fail.
