# A line that halted for its standby had no alert and no event

- **Found by** a model tester of the operator's tools and of the API: `operator/no_alert_when_line_halts_for_lost_standby`, `api/halt_for_lost_standby_is_in_no_history`.
- **It showed** as a line that stood for good, with nothing in the history or in Prometheus.
- **Cause.** Its state was `stopped`, as for an operator's stop, and no rule or event looked at that.
- **Fix.** Events and the metric `controller_halted` go by the reasons for a halt. Waiting, stopped and starting controllers each have an alert, and `VplcControllerDegraded` counts standbys in any state.
- **Test.** `HistoryTest.AHaltForWantOfAStandbyIsToldWithItsCause`, `alerts_test.yml`, and `StandbyTest` in `test_truth.py`.
- **Cost.** Five more series for each controller.
