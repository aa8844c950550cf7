# A field that missed a second change of period held outputs long

- **Ids.** takeover 12
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** After one live change, a field could not reach etcd during a deploy of a shorter period. Then all copies died. The outputs went safe after 4,000 ms, and not after 80.
- **Cause.** Once a controller had changed settings, no watchdog counted as a default, so none followed the period that the primary names.
- **Fix.** A watchdog of two periods counts as a default after a change too, unless its coupler was built with a longer one. The revision has that already, so no format changes.
- **Tests.** `OneCoupler.TellsADefaultWatchdogFromAStatedOneAfterAChangeOfPeriod`, and `tests/open/cases/field_that_missed_a_second_period_holds_outputs_long.py`.
