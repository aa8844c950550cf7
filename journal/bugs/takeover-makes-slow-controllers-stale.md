# A takeover of slow controllers makes them stale

- **Ids.** doors 14
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes one death, and several controllers with no couplers and one period of over about 3.8 s. It showed in 13 of 13 runs with eight at 5 s, in 4 of 4 with two or four, and in none of 21 with one controller, with different periods, or with couplers. Expected: good throughout, as at 2 s. Got: all eight `stale`. A load with 6 and 8 s also got their `DDEATH`s.
- **Cause.** A takeover makes a gap of 2.45 periods between samples. A sample's life of three periods and 1.7 s counted from when it was asked for, which is a period before its scan.
- **Fix.** A sample's life counts from when its scan was due.
- **Tests.** `BoardTest.ASampleLivesFromItsScanHoweverLongItsReadHasWaited` and `tests/open/cases/takeover_of_a_slow_controller_is_a_death.py`.
