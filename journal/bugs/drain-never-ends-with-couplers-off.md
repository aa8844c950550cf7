# With all couplers off, the drain of a standby's host never ended

- **Found by** `Reach.HostsAreDrainedInTurnWhileAllCouplersAreOff`, once an unrelated change had shifted its one history. With 40 seeds, half were stuck, also before that change.
- **How it showed.** On three hosts the owner paired the third copy every other scan, and dismissed it again at once. The leaving standby was kept.
- **Cause.** The third seat is also the witness. On its answer the owner dismissed it, just before it would have dismissed the member that leaves.
- **Fix.** That rule does not apply while the other member is leaving. It changes which member is dismissed first, and no vote, so `spec/` is as it was.
- **Wrong guess.** We first suspected the change to a starter beside a leftover learner. The test failed without that too.
- **Test.** The same, now with 12 seeds, of which 1, 10 and 11 fail without the fix.
- **Cost.** One more comparison when a witness answers.
