# The death of OPC UA's host makes a slow controller's tags Bad

- **Ids.** doors 13
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes one fault, and a period of over 3 s. The host that dies has no seat of that controller, and the instance has another within 100 ms. Expected: only `Good`, as at 1 s. Got: `BadNoCommunication` for 2.9 s at a period of 5 s.
- **Cause.** A new stream says nothing of a controller until its next scan, and the instance gives that 3 s whatever the period (opcua/src/feed.js:72).
- **Fix to try** is to let a live stream vouch for the controllers that it has yet to tell of. Its host calls them stale in time.
- **Test.** `tests/open/cases/other_hosts_death_makes_opcua_tags_bad.py`, as an expected failure.
