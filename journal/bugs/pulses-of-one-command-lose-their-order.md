# Pulses of two tags in one command lose their order

- **State.** Open.
- **Found by** a model tester, in a plant that was rolled from 0.7.0.
- **How it showed.** One command had TRUE and FALSE for `Start`, and then for `Stop`. With `Run := Start OR (Run AND NOT Stop)`, the machine stopped on 0.7.0, and went on running once the primary had the new release. A reset and then a start no longer started it. There was no alarm.
- **Cause.** A command is one write, so its presses enter the same scan. The manual of 0.7.0 began a new write at each metric that was named twice.
- **A way to fix it.** The node could cut a command where one pulse has ended and another has yet to begin, and queue the parts as commands. That gives up "all or none" for such a command, which 0.7.0 did not promise either.
- **Test.** `test_those_of_one_command_keep_their_order` in `tests/mqtt/test_pulses.py` is an expected failure.
