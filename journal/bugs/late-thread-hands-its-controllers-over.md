# A thread for devices that is always a little late hands its controllers over

- **State.** Fixed. No release had it.
- **Found by** the drills of [a plant of stock devices](../stock-storm.md).
- **How it showed.** At 2 ms, a thread that was always 0.7 ms late sent every scan's outputs, and still lost its controllers to other hosts. Each move added load.
- **Cause.** The lane counted each order that the thread had not taken by its next look, and took three of those for a thread that stands still.
- **Fix.** The count begins anew whenever the thread takes any order.
- **Test.** `AdapterPaths.AThreadThatIsAlwaysLateKeepsItsController`.
