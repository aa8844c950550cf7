# One alert was lost, and another was false

- **Found by** a model tester of the operator's tools: `operator/no_alert_for_a_trip_before_a_handover`, `removed_controller_raises_critical_alert`.
- **It showed** as no alert for a trip just before a drain or a death, and a critical one for a removed controller while a host was down.
- **Cause.** Only a host with a copy reported trips, and only its own. The rule that remembers a dead host's seats never forgot one.
- **Fix.** Every seat reports its count, and the time of the last trip in the plant's history, which outlives a host. Remembered seats go once a host that answers has dropped the controller.
- **Test.** `alerts_test.yml` and `test_prometheus.py`.
- **Cost.** Two series for each seat. A host that dies within 0.15 s of a trip still takes it along.
