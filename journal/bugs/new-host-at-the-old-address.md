# Replacing a host at its own address failed the deploy

- **Found by** a model tester of the operator's tools: `replaced_host_at_same_address_fails_deploy`.
- **How it showed.** The deploy exited with 1, "the plant has no host 'n'", though the change took effect.
- **Cause.** The removed host still answered at that address, and was taken for the new one.
- **Fix.** The rollout leaves out an added host that has an earlier host's address. Like any added host, it reads the revision when it starts.
- **Test.** `test_a_new_host_takes_the_address_of_the_one_that_it_replaces`.
- **Cost.** None.
