# A waiting move is dropped for one that is buffered later

- **Ids.** motion 5
- **State.** Fixed.
- **Found by** a model tester of motion.
- **How it showed.** Of three moves, the second was aborted if the third was buffered on the first one's `Done`.
- **Cause.** The waiting order began only after the tasks, so the new one found the axis idle.
- **Fix.** A buffered order first starts the one that waits.
- **Tests.** `Block.ThatWaitsGoesBeforeOneThatIsBufferedAsThePresentOneEnds`.
