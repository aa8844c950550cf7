# Healing a rack takes minutes

- **Ids.** overload 17, machines 5
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** 400 controllers at 400 ms on 12 hosts had the events of about 280 of 800 seats after 45 s. Forty controllers took 19 s. Nothing tripped.
- **Cause, read from the events' times.** A controller takes one step of its members at a time, and its first seat alone took 5 s. A host begins eight, and eight more only when those end or are 10 s old (`deploy/heal/healer.cpp:28`, `:218`).
- **Fix to try** is to do not count the freeing of a seat against the limit, and let the limit grow with the period.
- **Test.** `tests/open/cases/healing_a_rack_takes_minutes.py`, as an expected failure.
