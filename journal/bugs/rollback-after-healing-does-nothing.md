# A rollback does nothing after a deploy that met healing

- **Ids.** keeper 5
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A deploy came while a seat was being healed. After the commit, or a stop that recorded a revision, `--rollback` said "No changes", exited with 0, and left the new program running.
- **Cause.** The deploy recorded the closed seat, and the next revision repeated it. Any closed seat in a revision after the last change passed for a broken move, which a rollback only takes back.
- **Fix.** It counts as one only if its seats differ from those of the last change.
- **Tests.** `LastChange.IsNoBrokenMoveForSeatsThatTheEditFoundClosed`.
