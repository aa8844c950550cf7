# Slow lanes get a fifth of the link

- **Ids.** core 7
- **State.** Fixed.
- **Found by** a model tester of the core.
- **How it showed.** Controllers that are not the plant's fastest get a fifth of the link, though `vplc check` counts on all of it.
- **Cause.** The pacer and the check disagree.
- **Fix.** The pacer and the model of costs share `schedule::share_of_link`. `vplc check` and `vplc deploy` count each lane's large records and links against its share. The share itself is as it was: to let slow lanes use what fast ones leave was not tried, since lanes share no pacer. Healing still counts only the whole link.
- **Test.** `Capacity.ASlowControllerThatNeedsMoreThanItsFifthOfTheLinkDoesNotFit`.
