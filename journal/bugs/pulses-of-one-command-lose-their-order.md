# Pulses of two tags in one command lose their order

- **State.** Fixed.
- **Found by** a model tester, in a plant that was rolled from 0.7.0.
- **How it showed.** One command had TRUE and FALSE for `Start`, and then for `Stop`. With `Run := Start OR (Run AND NOT Stop)`, the machine stopped on 0.7.0, and went on running once the primary had the new release. A reset and then a start no longer started it. There was no alarm.
- **Cause.** A command is one write, so its presses enter the same scan. The manual of 0.7.0 began a new write at each metric that was named twice.
- **Fix.** The node begins another write after the end of a pulse. Each write holds both values of its pulses, so none can stay on. The first carries the later numbers and texts to be checked, so that a bad value cannot part a start from its stop.
- **Test.** `test_those_of_one_command_keep_their_order` in `tests/mqtt/test_pulses.py`, and `Errand.WhatFollowsAPulseIsAnotherWrite`.
