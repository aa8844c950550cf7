# Adapters trip when their hosts are cut from them in turn, some seconds apart

- **State.** Fixed.
- **Found by** a model tester of [the same fix for stations](cuts-in-turn-trip-stations.md).
- **How it showed.** Three hosts drove 120 simulated adapters, and each was cut from them for 1.5 s. At 20 ms, cuts 3 s apart gave 68 to 89 trips in four drills, and cuts 10 s apart gave 11 in one. At 50 ms there was one trip in two drills. A single cut tripped nothing, and no value was wrong. Release 0.7.0 cannot run this drill, so it was not compared.
- **Cause.** That of the stations: a returned host's proofs use up the ration for connections, which the next handover needs.
- **Fix.** A proof is made of [pings](../stock-storm.md), which need no ration.
- **Test.** `CutFromAdapters` in `tests/e2e/drill/test_cut_adapters.py`.
