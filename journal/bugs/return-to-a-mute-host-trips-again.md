# The return to a host whose outputs are dropped trips the line again

- **Ids.** wires 12
- **State.** Open for one further trip. The later ones are gone.
- **Found by** a model tester. Release 0.8.0 has it too.
- **How it showed.** A firewall dropped only one host's UDP to an adapter. The adapter tripped, and the controller moved away. It came back after 8 s, 32 s and so on, and the line tripped each time.
- **Cause.** The host passes every test of its path, since only a live connection shows that outputs arrive. It was tried again like one that hears no inputs, for which a try costs no trip.
- **Fix so far.** A host that has come back, has heard the adapter and has soon lost it again, gets no further try (`DevicePaths::weigh_try`). That ends when it restarts, or has been the primary for 3 s because others left. On real processes there were two trips in 55 s, and no third try.
- **Why one try is left.** The first trip looks the same as one that a switch or the adapter caused. To bar the host for it would keep controllers off sound hosts after any such fault. That was not built.
- **Test.** `AdapterPaths.AHostWhoseAdapterFallsSilentSoonAfterItsReturnIsNotTriedAgain`, and `tests/open/cases/controller_returns_to_a_mute_host.py` as an expected failure.
