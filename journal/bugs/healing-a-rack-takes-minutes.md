# Healing a rack takes minutes

- **Ids.** overload 17, machines 5
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** 400 controllers at 400 ms on 12 hosts had the events of about 280 of 800 seats after 45 s. Forty controllers took 19 s. Nothing tripped.
- **Cause, read from the events' times.** A controller takes one step of its members at a time, and its first seat alone took 5 s. A host begins eight, and eight more only when those end or are 10 s old (`deploy/heal/healer.cpp:28`, `:218`).
- **Fix so far.** The limit now grows with the period, from 8 controllers at 50 ms to 64 at 400 ms. On three CPUs that other work kept busy, the case had 670 seats after 45 s, where it had 257 before. Two later runs with more checks had about 460 after 43 s, and 664 after 73 s. The second recorded the outputs, and had no trip. So the gain varies with the spare CPU, and the case still fails.
- **Fix to try** is to measure it on quiet CPUs, and then to shorten a controller's own steps, which take about 20 s for two seats.
- **Test.** `tests/open/cases/healing_a_rack_takes_minutes.py`, as an expected failure.
