# Two hosts that have both missed a growth take a revoked token

- **Ids.** leads 17
- **State.** Fixed.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stayed of [one host that had missed a growth](host-that-missed-a-growth-takes-a-revoked-token.md). Two hosts of three were cut off while the plant grew to five or seven. Once the newcomers had caught up, `vplc token revoke` exited with 0, and the pair went on taking the token.
- **Cause.** The two are a majority of the registrars that they know, and hear of no others.
- **Fix.** Hosts remember earlier registrars, on disk and in their answers, until too few of those can be behind. Until then a revocation needs those too, and otherwise exits with 1 and names them. Hosts that have left the plant are never waited for by themselves. `tokens.json` and the hosts' answers have the new keys `earlier` and `in_step`, which release 0.8.0 skips.
- **Tests.** `GrowthTest` in `tests/e2e/access/test_token_lists.py`, and two tests of `Registrars`.
