# A pull merges only what is certain

## The problem

[The first design](two-engineers.md) went by likeness twice. A sum of edit distances decided whether a folder had a colleague's change, and the closest revision stood in for a missing base.
A model tester found eleven ways in which a deploy or pull then lost an edit or undid one, each with exit status 0 and no fault. Each earlier patch had added a case for one of them.

## The options

| Option | Result |
|---|---|
| One more case: refuse a stretch with any deleted line | Not built. It ends two finds, and leaves moved lines and blocks that begin alike |
| Whole files only, by equality | Not built. The description is one file, so two engineers would always collide. It would also end the promise that a change which came by git counts |
| An ordinary three-way merge | `git merge-file` puts the tester's guard on the wrong valve, just as vplc did |
| Compare an alignment from the front with one from the back | Not built. The library's search is not known to give the two extremes, so agreement would prove nothing |
| **Cut only at lines that every shortest edit keeps** | Chosen. Two passes rank each pair of equal lines within the edit's band, and a pair with no rival of its rank is certain. A test compares that with a search of all edits |

The same merge answers "does this file have that change?": it does if the merge leaves it as it is. So the deploy's check is equality, after each file's base has moved by the changes that it has.

Absence is a change like any other. The seeded test of two folders found one case that no tester had: one engineer deletes a file that the other has renamed, and the pull adds it again. So the rule for moves holds both ways, for lines and for files.

## What it costs

- An edit beside a line that came by git, without the note, is refused until `vplc pull --keep`. Nothing tells it from an edit around a deleted line.
- A folder that only 0.7.0 has deployed from has no base, since dates no longer count.
- An unsettled pull deletes no file until it is settled.

## What it does not see

A line that one engineer has moved to another file, while the other deleted it, looks like a deletion that came by git and a new line.
An editor that saves an old buffer over a pulled file makes an edit like any other.
