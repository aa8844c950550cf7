# KB35: `vplc token trust`, or a lone host's old disk, revived a revoked token

**Open** for a revocation that was made from another machine. **Found by** the feature's author, as a stated limit.

**How it shows.** The only running holders of a revocation lose it with their disks. `trust` then makes the token good again. A lone host needs no `trust` for that.

**Cause.** The revocation is on no disk that can be asked.

**Fix, in part.** `revoke` leaves a copy in `revoked.json` in its keys folder. `trust` adds those to the hosts' lists, and so does a lone host when it starts.

**What is left.** `trust` from another machine, and a lone host whose keys folder is as old as its data or was not the command's. No rule can bring back what nothing holds.
Next: let `trust` take the holders to keep, and revoke all others. That changes a documented command.

**Tests.** `TrustTest` and `LoneHostTest` in tests/e2e/test_token_lists.py. `test_it_keeps_what_was_revoked_from_another_machine` is expected to fail. **Cost.** One small file.
