# A replacement that is undone can cost a forced resume

Open. Nothing is lost.

- **Found by** a model tester of [the fix for a returning host](removed-host-leaves-one-disk.md): `undone_replacement_needs_force`. It is a cost of that fix.
- **How it showed.** A plant of two was stopped. A deploy replaced host a by mistake, a rollback undid that, and a third deploy replaced b. No host was up meanwhile.
  Host a had the state that ended the run, but only `resume --force` restored it. The refusal asks for the removed host's log, which is older here.
- **Cause.** The rollback makes a a newcomer with a state from before it joined. It cannot know that the others did not run the controller meanwhile.
  If they did, a start would lose their writes: `test_nor_does_it_start_the_run_that_it_ended`.
- **Test.** `test_an_undone_replacement_costs_no_start` is expected to fail.

## The status was false too

With both hosts up, it showed `unknown`, and said to wait for the new host.

- **Cause.** The empty host took a's state for sound and final, so it stayed `starting`. Status reads that as a host that has not spoken.
- **Fix.** Host a now reports its memory as `damaged`, so both say `lost`. The same test requires that.
