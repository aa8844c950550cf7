# A removed device wrote over the one that was added at its address

- **State.** Fixed.
- **Ids.** stock 1, stock 9
- **Found by** a model tester.
- **How it showed.** A device that refused a block, or was silent, was removed and added again. For 10 s its old safe values and `setup` overwrote the program's outputs, and an adapter's connection was closed.
- **Cause.** The removed number and the new one each had a driver.
- **Fix.** An address has one driver. The new number is not served while the removed one is owed its safe values, which lasts at most 10 s, nor until that one's driver has gone.
- **Tests.** `SafeDevices.OneThatIsAddedAgainGetsNothingWhileItsRemovedSelfIsTried`.
