# A slow spell gives adapters no outputs at all

- **Ids.** Part of K44 and K46
- **State.** Fixed.
- **Found by** a model that traced the trips of a drill of 3,000 adapters.
- **How it showed.** Scans went on about 3 ms late, and all adapters of the controller tripped after 16 ms.
- **Cause.** Each lease had ended before its scan was secure, or before the thread for devices took it.
- **Fix.** An adapter whose sequence numbers fence it gets such a scan's outputs once. [The design](../stock-storm.md) has the rest.
- **Tests.** `EnipDriver.SendsALateScanOnceAndBelowAnySuccessorsNumbers` and `Successor.LetsOnlyThatAdapterBeLateAndNotAfterASleep`.
