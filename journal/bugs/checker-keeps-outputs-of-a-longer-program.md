# The checker kept the outputs of a program with a longer %Q

- **Found by** a model developer, who deployed random programs to a recorded plant.
- **How it showed.** After an online change to a program whose `%Q` ends earlier, `vplc verify` said "broken", with `wrong_output`. The couplers had rightly got zeros.
- **Cause.** The reference uses its buffers for past scans again, and wrote only as much of each as the program's `%Q` has.
- **Fix.** It clears the rest.
- **Test.** `Changed.OutputsThatTheNewProgramLacksAreZero`.
- **Cost.** None.
