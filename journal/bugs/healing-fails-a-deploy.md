# A deploy failed if healing moved a primary meanwhile

- **Ids.** storm 2, and a part of H25
- **State.** Fixed.
- **Found by** a model tester. Release 0.8.0 has it too.
- **How it showed.** A host died, and its seats were healed while a deploy waited for it. The deploy exited with 1, and said of running controllers that they had "no primary that answers".
- **Cause, traced.** The deploy asked only the seats that it knew when it began. The stand-in gets the dead host's rank, and so soon becomes the primary.
- **Fix.** If no primary answers, the deploy asks for the amendments again, and repeats the call if the seats have changed. That costs it one timeout.
- **Test.** `test_a_deploy_finds_a_stand_in_that_takes_over_while_it_waits_for_the_dead_host`.
