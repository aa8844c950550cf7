# A machine ran on a new interlock whose sender was lost

- **Found by** a model tester of the core: `new_link_to_lost_sender_halts_nothing`. Release 0.4.0 has it too.
- **How it showed.** A deploy added a link with no `valid`, `substitute` or `hold_inputs` to a stopped receiver, and gave its sender another period. The receiver was started first, and ran its motor on the variable's initial value.
- **Cause.** A link that had never been heard halted only a run's first scan, so that a deploy could add one to a running program.
- **Fix.** It always halts. Since [KB7](kb7-new-coupler-or-link-unawares.md) no deploy needs that exception.
- **Test.** `test_a_new_vital_link_whose_sender_is_never_heard_halts_its_receiver`.
- **Wrong guess.** KB7's fix took the receiver's stop for enough. The stop ends before the sender need be heard.
- **Cost.** If the hosts finish a deploy of 0.4.0 that adds such a link, the receiver halts until the sender has changed too.
