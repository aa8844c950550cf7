# A chain of new links takes minutes to deploy

- **Ids.** takeover 11
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use: receivers that are described before their senders, on the same primary host. Expected 1 s, as in the other order. Got 73 s for six controllers. Eight took as long. Fourteen had not ended after 330 s. Thirteen receivers of one sender took 32 s. No line halted.
- **Cause, read.** Receivers that wait for a link hold the host's four turns until they time out, while their senders wait for a turn. The retries then go one at a time, in the same order (src/deploy/rollout/rollout.cpp:449).
- **Fix.** A controller gets its turn only after the senders of its vital links have got theirs.
- **Test.** `RolloutQueueTest.GivesSendersTheirTurnsBeforeThoseThatWaitForThem`, and `tests/open/cases/chain_of_new_links_takes_over_a_minute.py`.
