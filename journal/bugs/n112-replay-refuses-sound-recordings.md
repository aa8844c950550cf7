# Replay refused sound recordings

- **Found by** a model tester of the operator's tools: `operator/replay_refuses_controller_without_couplers`, `replay_refuses_right_program_after_rewiring`.
- **It showed** as "no scan that a coupler applied", and as "use the one that was running" of that very program.
- **Cause.** It followed only frames, and compared every run with the first wiring.
- **Fix.** It follows secure scans too, and a run may have any one wiring that the recording knows. It no longer guesses at a program whose id it does not know.
- **Test.** `test_verdicts.py`.
- **Cost.** None.
