# A takeover of slow controllers makes them stale

- **Ids.** doors 14
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes one death, and several controllers with no couplers and one period of over about 3.8 s. It showed in 13 of 13 runs with eight at 5 s, in 4 of 4 with two or four, and in none of 21 with one controller, with different periods, or with couplers. Expected: good throughout, as at 2 s. Got: all eight `stale`. A load with 6 and 8 s also got their `DDEATH`s.
- **Cause (gaps measured, the rest read).** The gap between samples is 2.45 periods, where it is otherwise 1.55. A sample's life of three periods and 1.7 s counts from when it was asked for, a period before it came (src/stream/subscription.cpp:170, src/stream/board.cpp:53). I did not find why the gap is a period longer. It also came at 0.5 to 3 s, with no `stale`. Probably the successor's sampler, which looks for its role every 100 ms, misses the first scan.
- **Fix to try** is to count the life from the sample's scan, or allow four periods.
- **Test.** `tests/open/cases/takeover_of_a_slow_controller_is_a_death.py`, as an expected failure.
