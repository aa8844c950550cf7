# A primary that is cut from its adapters or stations pauses them for over three periods

- **State.** Open.
- **Found by** a model tester's drill of PROFINET. EtherNet/IP shows it too, also in a build from before the PROFINET driver.
- **How it showed.** `vplc drill` with the fault `cut-field` was late. At 50 ms, one cut gave stations a gap of 2.7 or 3.7 periods, and adapters one of 2.3 or 3.3, with no stall to excuse it. With several drills on four CPUs, the longest were 5.7 and 5.3. No value was wrong. With adapters, a cut that [follows another within seconds](cuts-in-turn-trip-stations.md) can also wait for the proofs of the host before.
- **Cause.** A capture showed three waits in a row. The primary notices the silence at its next scan, and hands over one scan later. The successor then waits for the old lease to end. Cycles of 4, 16 and 32 ms gave the same gap.
- **A wrong guess.** The gap seemed to come 1.5 s after the cut, as if the controller moved back. But the report's times count from the plant's start, and the lines for faults from the start of measuring.
- **Fix.** None yet.
- **Test.** `CutFromStations` in `tests/open/test_devices_takeovers.py`. It makes three cuts, in up to eight drills, since a cut often stays within three periods.
