# A field that misses a second change of period holds outputs long

- **Ids.** takeover 12
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes an earlier live change, a field that cannot reach etcd during a deploy of a shorter period, and then the loss of all copies. The deploy warns that the field may keep its old `watchdog`. Expected safe values after 80 ms. Got 4,000 ms. If the missed change is the first, it is 80 ms.
- **Cause, read.** Once a controller has changed settings, no watchdog counts as a default (src/coupler/segment.cpp:179).
- **Fix to try.** Store with the coupler whether its watchdog was stated.
- **Test.** `tests/open/cases/field_that_missed_a_second_period_holds_outputs_long.py`, as an expected failure.
