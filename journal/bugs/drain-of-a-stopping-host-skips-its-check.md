# A drain of a host that is stopping skips its check

- **Ids.** tools 15
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** During a shutdown it is taken, mostly with "may be stopped". After the next start the host is `draining` until somebody undoes it.
- **Cause.** Traced. src/api/service.cpp:440 skips the check if `report().draining`, which is true of a stopping host too (backend.cpp:96).
- **Fix to try.** Refuse a drain while the host stops.
- **Test.** `tests/open/cases/drain_of_a_stopping_host_skips_its_check.py`, as an expected failure.
