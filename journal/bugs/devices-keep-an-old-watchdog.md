# Stock devices kept the watchdog from before a deploy

- **State.** Fixed.
- **Ids.** takeover 17, takeover 6, takeover 7
- **Found by** a model tester.
- **How it showed.** After a shorter one, a dead sensor stayed current for 25 s, and a dead unit tripped its neighbour. After a longer one, a request still timed out after a second.
- **Cause.** The time at which a device goes stale only grew. The Modbus driver waited by the longest watchdog that it had had, and a connection kept its first timeout.
- **Fix.** That time moves with the watchdog both ways, and all waits go by the present one.
- **Tests.** `NewSettings.AShorterWatchdogCountsFromTheLastReadingOfAStockDevice`, `ModbusDriver.WaitsForAnAnswerAsLongAsThePresentWatchdogSays`.
