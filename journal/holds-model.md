# The model of holds, by a second reader

A model that wrote neither read `spec/holds/holds.pml` against `deploy::hold`, the seat's answer to a hold, `Starter::obey_holds` and `Census::is_vouched_for`.
**They agree, but for the seat that answers `unsaved`.** All seven searches give their expected results.

| In the model | In the code |
|---|---|
| `HEARD_ENOUGH` | `is_vouched_for` needs as many seats. A resume with a silent seat or a bad disk begins stopped |
| `SAVED_ENOUGH` | More than half must answer `saved` |
| A starter obeys its own hold and those reported | `obey_holds` reads its own again at the launch |
| Silent hosts are off, and the look for a copy comes last | `doubt_of`, and then the second `give_to_seats` |
| No copy goes to a host that was found off | The code has no such rule. Without it, the searches of three and four seats have as many states, and no violation |

## What the model leaves out

- **`unsaved`.** The model confirms only if every running host has saved the hold. The code also takes a minority that has it only in memory. A copy of the model with that answer breaks `stays_held`.
  That host answers, restarts, and surveys the others before they get the hold. It launches after their second answers, and restarts again before its own second answer.
  So it takes a disk that does not save, and two restarts of that host within one command. It is a lead, which neither the simulator nor real hosts were asked to show.
  The copy leaves out that a start is recorded first, which may forbid it. To try: each answer names its host's life, and a new life between the rounds confirms nothing.
- **Five seats or more.** `COUNT` ends at four, so no search has two hosts off.
