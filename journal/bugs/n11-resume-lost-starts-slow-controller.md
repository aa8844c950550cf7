# `resume --lost` started a stopped controller whose hosts were only slow

- **Found by** a model tester of the API: `api/resume_lost_starts_unreachable_stopped_controller`.
- **How it showed.** Its hosts missed the command's survey by a stall of 0.95 s. The command said "Started where it had stopped".
- **Cause.** The command sent a plain `resume` for all that seemed lost, and that starts a stopped controller and clears a fault.
- **Fix.** It sends only restarts. One that finds a primary says "It is not lost", and is left out of the count.
- **Test.** `RunningPlant.ARestartNeitherStartsAStoppedProgramNorClearsAFault`.
- **Cost.** None.
- **Rejected.** Leaving out controllers whose state is `unknown`. `--force` is for just those, and without it the restart's refusal names the host that is missing.
