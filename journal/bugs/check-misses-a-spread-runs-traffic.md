# `vplc check` measures only a slow task's first run

- **Ids.** values 28
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Expected. About the forecast of 6,434 bytes a scan. Got. 90,550 on the wire. With a `SLICE` of its own, the forecast was 186,440 and the wire had 135,100.
- **Cause.** plant/generate/trial.cpp:88 takes the mean of the first 32 scans. The first run takes whole slices. Later runs are spread over most of the interval, and each slice sends its temporaries.
- **Fix.** If the trial has seen a run of several slices, it also takes the mean over an interval with a later run, and forecasts the larger.
- **Test.** `tests/open/cases/check_misses_a_spread_runs_traffic.py`.
