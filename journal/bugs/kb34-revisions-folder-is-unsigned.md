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
  Having a revocation record the newest number, and the signature name its holder, was designed and not built. The host signs a digest, so the holder's name needs a new form of signature.
  Fields and commands check signatures too and hold no list of tokens, and the revocations in etcd can be deleted by the very writer in question. So they need a signed list in their keys folder.
  Meanwhile, [replacing `operate.token` and ending the trust in the old one](../../docs/deploy.md#who-can-choose-the-programs) voids such a signature. `test_a_signature_does_not_outlast_the_token_unused` is expected to fail.
