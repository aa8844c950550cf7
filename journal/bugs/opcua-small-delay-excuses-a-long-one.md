# A small delay of an OPC UA request excused a long one

- **Ids.** clients5 5
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** After a read that was 250 ms late, a start that was held up for 12 s got Good, and undid a later stop.
- **Cause.** Two late requests that were 10 s apart passed for a clock that was set, and the second got no delay.
- **Fix.** Only the least delay of such a run counts as the clock's.
- **Test.** `a request that was a little late excuses no long delay after it`, in `opcua/test/delays.js`.
