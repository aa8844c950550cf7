# The death of OPC UA's host makes a slow controller's tags Bad

- **Ids.** doors 13
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes one fault, and a period of over 3 s. The host that dies has no seat of that controller, and the instance has another within 100 ms. Expected: only `Good`, as at 1 s. Got: `BadNoCommunication` for 2.9 s at a period of 5 s.
- **Cause.** A new stream says nothing of a controller until its next scan, and the instance gave that 3 s whatever the period.
- **Fix.** A live stream vouches for the controllers that the stream before it had told of. Its host calls them stale in time. A run of streams that all end before they tell of a controller does not keep it good.
- **Tests.** "a new stream vouches for a slow controller" in opcua/test/feed.js, and `tests/open/cases/other_hosts_death_makes_opcua_tags_bad.py`.
