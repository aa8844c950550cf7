# A drain waits for minutes after an adapter has paused

- **State.** Fixed.
- **Ids.** adapters 3
- **Found by** a model tester's soak. Release 0.8.0 has it too.
- **How it showed.** An adapter paused its inputs several times, for all hosts alike, and two hosts were later cut from it for seconds. With everything sound again and the controller `protected`, a drain of the third host did not end, and nothing said why.
- **Cause.** Each pause has the primary [hand over as if it alone were deaf](../deaf-primary.md), after which it withholds the proof of its paths for 8, 32, 128 or 512 s. A cut then makes it a suspect for all that time, and `Planner::best_primary` chooses no suspect, even to leave a host that drains.
- **Fix.** Such a host withholds its proof for only 8 s, and says for the rest of the time that it is absent. A primary that is leaving takes an absent host that has proven its paths, if it has no other. Any other primary does not.
- **Tests.** `AdapterPaths.ADrainEndsSoonAfterAnAdapterHasPausedForAllHosts`, and `tests/e2e/devices/test_pausing_adapter.py`.
