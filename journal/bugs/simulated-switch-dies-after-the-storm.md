# A simulated switch died after the storm had ended

- **Ids.** None. Release 0.8.0 has it too.
- **State.** Fixed. It was a fault of the simulator, and not of the product.
- **Found by** the simulator: `crossed` 901364. A model tester traced it.
- **How it showed.** "A controller neither recovered nor went safe", and it could not be resumed.
- **Cause.** The storm lasted 1.4 ms, and its end mended the network. The death of network b's switch had been put off by 18 ms, so it began afterwards, and lasted 21 s. Three of the seven segments had their only port there, and rightly went safe. The primary and its standby drove the other four, as they should. The check demanded all seven or none.
- **Fix.** In a plant with one-port segments, the end of the storm also ends that fault if it has yet to begin. All other histories are unchanged.
- **Test.** `Histories.KillNoSwitchOfOnePortSegmentsAfterTheStormHasEnded`.
