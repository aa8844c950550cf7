# A panel that connects just after another client's write has its start refused

- **Ids.** again 2
- **State.** Open.
- **Found by** a model tester. Release 0.8.0 does not have it, since it did not order a panel's writes against other protocols'.
- **How it showed.** An HTTP client wrote a tag. A panel connected at once, and sent the stop value and then a start, with no pause. The start got exception 6 in two sequences of four, and in none with pauses. Its repeat was made.
- **Cause, read.** The kernel dates a connection only to a tick, so `ValueWrites::may_undo_another` takes it for 10 ms older. It counts as heard later only after 10 ms of quiet, which such a panel never leaves.
- **Why the refusal stays.** Without that margin, a start that was held up could undo a later write.
- **Fix to try** is to hold back the answers to other clients' writes of panels' tags for a tick, as a panel's own are. That makes each of those writes 10 ms slower.
- **Test.** `tests/open/cases/new_panels_start_is_refused.py`, as an expected failure.
