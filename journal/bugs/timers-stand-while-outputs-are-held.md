# In a short wait for a standby, timers stand still while their outputs stay on

- **State.** Fixed.
- **Ids.** takeover 4.
- **Found by** a model tester.
- **How it showed.** Three stalls of the standby, of 400 ms each, kept a valve open for 4.14 s in place of 3 s.
- **Cause.** Scans that run no program stopped its time, but their safe values are held back for half a second.
- **Fix.** Time goes on in such scans for as long as a coupler with outputs holds them: its `watchdog`, or half a second. The valve is open for 3.00 s. A timer that runs out in the wait acts with the next scan that runs, as after any stall.
- **Tests.** `ProgramTime.ItGoesOnInAWaitForAStandbyForAsLongAsOutputsAreHeld`.
