# A shutdown says that no host runs, while one that was starting runs the machine

- **State.** Fixed.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 5749930.
- **How it showed.** A host was started 30 ms before `vplc shutdown`, and opened its port 0.6 s later. Another handed it a controller. The command ended 3.7 s after that with 0 and "No host runs", and the machine ran on.
- **Cause.** The command looked once, at its start, for the hosts that run.
- **Fix.** It looks again after each round of answers, and shuts down every host that it has not asked yet. It ends when none answers. A host that still answers 10 s after its shutdown is named, and the command exits with 1. That one is not asked again, since a supervisor that always restarts it would keep the command from ending.
- **What remains.** A host that opened its port after the last look was not seen. That has [its own entry](shutdown-takes-a-refusal-for-proof.md).
- **Tests.** `test_a_shutdown_also_ends_a_host_that_starts_meanwhile` and `test_a_shutdown_names_a_host_that_is_started_again_meanwhile`, in `tests/e2e/hosts/test_patching.py`.
