# The page advises draining every healthy host

- **Ids.** page 2
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Keep one host down until healing raises its alarm, or silence one Modbus device. Expected: the advice of docs/alarms.md. Got: a `vplc drain` to copy for each sound host. Following it put all 24 controllers on two hosts, and the page then advised draining those. By reading, these alarms fall into the last case of `ALARMS` in troubles.js. Healing also shows "1 host has a deploy to finish" when there is none.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.
