# A thread for devices that is always a little late hands its controllers over

- **State.** Fixed.
- **Found by** a model that traced the handovers of a drill of 3,000 adapters.
- **How it showed.** Controllers moved for a stalled thread, though no thread had been late by a millisecond.
- **Cause.** The count of untaken orders began anew only if the thread had taken the very newest when the lane looked. One that was 0.7 ms late at a period of 2 ms never had.
- **Fix.** It begins anew whenever the thread has taken any.
- **Test.** None fails without the fix, since the simulator's thread is either on time or stalled. `AdapterPaths.APrimaryWhoseThreadForThemStallsHandsOverBeforeAnyTrips` holds the other side.
