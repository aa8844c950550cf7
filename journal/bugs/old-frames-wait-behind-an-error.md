# After a port had been down, a takeover took old frames for new

- **State.** Fixed.
- **Ids.** outside 2
- **Found by** a model tester.
- **How it showed.** A former primary took over after `ifdown` and `ifup`. A frame that was seconds old gave a false pulse, or valid inputs.
- **Cause.** The socket gave its stored `ENETDOWN` before its frames, and any error passed for an empty queue.
- **Fix.** Only `EAGAIN` says that it is empty.
- **Tests.** `Table.ThrowsAwayWhatWaitsBehindAnError`.
