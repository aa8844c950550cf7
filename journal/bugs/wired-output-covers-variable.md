# A wired output member overwrote an assigned variable within its address

- **Found by** a model, beside the same bug at `%M`.
- **How it showed.** `Lamp AT %QX0.3` was set in every scan, and never reached the coupler, since a block's member was wired to `%QW0`.
- **Cause.** The member was copied over its whole address after the scan. At first that only got a warning.
- **Fix.** If a variable within the address may be assigned, the code has all such variables in the member's own memory. So they overlap as plain located variables do,
  and the last assignment counts. Members are copied widest first. Copying only what changed, as at `%M`, was not built: an output that both names assign would alternate.
- **Test.** `WiredOutput.*`.
- **Cost.** No more work in a scan. [Links and deploys missed those variables](wired-output-hides-its-variables.md) at first.
  A stored revision keeps the old meaning until the next deploy.
