# The primary's pings use up all that a station answers

- **Ids.** paths 1
- **State.** Fixed.
- **Found by** a model tester, before the pings were released.
- **How it showed.** It takes no fault: a PROFINET station answers at most ten pings a second, at a period of 50 ms. Expected: `protected`, as in 0.8.0. Got: `degraded` for as long as it ran, with the alarm "it cannot reach the couplers of line". Adapters held, since their tests fall back on connections.
- **Cause.** The primary sent twenty pings a second, so the other hosts' pings were dropped. Those are their only test of a station.
- **Fix.** After a lost ping to a device that stays in service, the primary sends none for 3 s, and eight times as long after each further one, up to ten minutes. A missing answer counts as silence again after 64 answers in a row. A round that such a silence has begun blames no other seat. Until then a port that no longer sends is found only by the routine tests, as in 0.8.0. A routine test that comes just as the primary finds the limit can still fail, which showed as `degraded` for 1 to 2 s at two pings a second.
- **Tests.** `tests/open/cases/primarys_pings_crowd_out_the_standbys.py`.
