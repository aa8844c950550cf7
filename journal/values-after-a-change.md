# Values after a change

Seven entries of the bug list had one cause: a change or a restore met a value that it could not know, and made one up. The rule now is that each value
is carried, read afresh, or named for consent. The costs below are from reading and from tests. Nothing here was timed.

## Data that was stored by number

Backups up to 0.4.0 have no indexes. States and backups up to 0.6.0 do not say what an enumeration's index or a diagram's latch stood for.

| Option | Result |
|---|---|
| Look for signs of an edit, such as another range or a further latch | This was the code. An edit that only reorders leaves no sign |
| Compare the two layouts | They are equal after such an edit, so that was my first wrong guess |
| Take the meanings from the revision that stored the state | Not built. A plant that runs from files has none, and the old revision may be deleted |
| **A state goes unasked only into its own program** | Chosen. The ledger has that program's id and revision. Either may match, since a later release gives a few programs other ids |
| Take a backup's date, or its list of names, as proof of its program | Neither tells `ARRAY[1..2]` from `ARRAY[0..1]` |
| **The user states it, with `--by-position`** | Chosen for backups. A refusal comes only for the values in doubt |
| **A whole plant's backup has its revision** | Chosen for `--all`, since a rebuild after a disaster was refused with the very same program. It misjudges only a backup that was taken while a deploy of such an edit was unfinished |

An unedited program whose id has changed, in a plant with no revisions, asks needlessly once. So does a backup of 0.7.0 if an array has since got an enumeration as its index.

## Further inputs

| Option | Result |
|---|---|
| Make `%I` cover all couplers | It changes every program's layout and id |
| Hold the change in all cases | A stopped controller could not be deployed with its cabinet off |
| **Hold it while the program runs, and otherwise mark the coupler as unheard** | Chosen. The mark is that of an added coupler, so the ledger is as it was |

The wait for a coupler that is late but still valid used to end after half the request's time, and the program then read zeros as current. It now lasts.

## An action that is on

A `VAR_IN_OUT` keeps the address of its last call, so I meant to follow that and clear the variable. But a bit such as `%QX0.1` is passed as a copy, and that is the usual case.
So the action is named instead. Only a stop allows that, since nothing moves while the new program's first scan is still to come.

## References

| Option | Result |
|---|---|
| Ask whenever the program takes a temporary's address | Each deploy of `fb(ref := tmp)` would ask, and people would stop reading the question |
| Refuse in the scan of the change if a live reference is lost | The same for one that is bound anew in each scan, and the revision is recorded by then |
| **Describe the temporaries in the layout, and follow them** | Chosen. They lie outside the part that gives the program its id |

A view follows any value whose type is the same byte for byte. A program that follows plain pointers is asked when another value changes.

## Slow tasks

Tasks are due by one count of scans, which a change can move for one rhythm only. A last run for each task would end the gap, but it is state in the image, and so gives stored programs other ids.
From `a` scans to `b`, the longest gap is `a + b - gcd(a, b)`, plus what the phases differ by within that divisor. A test tries 40 moments of change and finds that figure: 12 scans from 8 to 5, and 8 from 8 to 4.
