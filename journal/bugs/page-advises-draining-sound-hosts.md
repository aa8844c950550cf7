# The page advises draining every healthy host

- **Ids.** page 2
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Keep one host down until healing raises its alarm, or silence one Modbus device. Expected: the advice of docs/alarms.md. Got: a `vplc drain` to copy for each sound host. Following it put all 24 controllers on two hosts, and the page then advised draining those. Healing also shows "1 host has a deploy to finish" when there is none.
- **Cause.** The page had no advice for these alarms, and its advice for any other alarm was a drain.
- **Fix.** They have the advice of docs/alarms.md, and an unknown alarm leads there. Only a change of `networks` and a host that keeps freezing get a drain, and the page names one host at a time.
- **Test.** `tests/web/test_claims.py`, which also puts each quote of docs/alarms.md to the page.
