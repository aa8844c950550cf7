# A host that thawed made other hosts' streams stale

- **Ids.** clients5 6
- **State.** Fixed.
- **Found by** a model tester of the clients.
- **How it showed.** After a freeze of about 4.7 s, the host got its controller back, and panels of other hosts had no values for 5 to 6 s.
- **Cause.** A stream that was opened during the freeze seems late for good. [The allowance for slow links](subscribe-stale-on-slow-link.md) took that for a backlog, and put off its reopening.
- **Fix.** Only lag beyond the stream's least is excused. A stream whose first line is late is opened anew at once, but not twice in a row.
- **Test.** `tests/e2e/scada/test_late_stream.py`.
