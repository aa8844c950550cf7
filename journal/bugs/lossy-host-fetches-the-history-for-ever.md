# A host on a lossy link fetches one page of the history for ever

- **Ids.** overload 19
- **State.** Fixed.
- **Found by** a model tester of overload.
- **How it showed.** A restarted host that lost 25% of its packets still took 3 Mbit/s after 30 s, and lacked the newest event.
- **Cause.** A page of 512 KB had a second to arrive. What had come by then was thrown away, and the same page was asked for again.
- **Fix.** A page that had begun to arrive gets four times as long at each further try, up to about a minute, and its host does not count as down.
- **Test.** `SlowLink.APageOfTheHistoryThatTakesSecondsArrives`.
