# Two hosts that have both missed a growth take a revoked token

- **Ids.** leads 17
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stays of [one host that had missed a growth](host-that-missed-a-growth-takes-a-revoked-token.md).
- **Cause.** The two are a majority of the registrars that they know, and hear of no others.
- **Fix to try.** Let a revocation wait for a majority of the earlier registrars too, until those have confirmed the growth.
- **Test.** None. No way is known to have the revocation exit with 0 then. In three runs of a growth from three hosts to seven, such a pair did take the token, but `vplc token revoke` had exited with 1, and named both.
