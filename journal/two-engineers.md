# A deploy never undoes another's

The comparison by edit distances and the closest revision, which this entry chose, were [replaced](certain-merges.md).

## The problem

A model tester ran the daily loop with two folders and one plant. One deployed `Limit := 50` to the capper. The other had older files, edited only the tank and deployed, and the capper's limit was 101 again.
The output named `cap.st`, with no warning. The manual's answer was to edit on one machine only.

## What is compared

| Option | Why not |
|---|---|
| Refuse whenever the newest revision is not the folder's base | `vplc stop` records revisions that change no file. Two engineers who share through git would be refused although they have each other's change |
| Compare whole files by digest | The description is one file for the whole plant, so any two edits of it would collide |
| Merge at the deploy, and run what no folder has | Nobody could test or commit what runs |
| **Three texts for each file, line by line** | Chosen |

The first idea for "has the change" was that a three-way merge leaves the file as it is. That refuses a common case: the colleague's line comes by git, and the engineer then edits the line below it, so both are one hunk.
The second was to follow the colleague's added lines through a second comparison. With equal lines, such as a doubled `END_IF`, two comparisons can put the change down to different ones, and a stale file passes.
The rule now is the triangle equality of edit distances, `d(base, own) = d(base, running) + d(running, own)`, which needs no alignment. Its one hole is an edit of a line that the colleague deleted (2 = 1 + 1), so that is refused apart.

Each machine's `keys`, `cache`, `revisions`, `name` and `etcd` are taken out first. Otherwise two folders with different paths refuse each other for ever, and a pull breaks the folder.

## Where the base is kept

- **In the revision,** as the machine and path that deployed it: a fresh clone into the same path, as a build server makes, would pass as current.
- **The whole revision beside the description:** it survives `--keep-revisions`, but is a binary file that changes in git with each deploy.
- **A text note with a digest for each file:** chosen. The texts come from the archive. If it has deleted the base, the digests still tell an edit from news, and only merging is lost.

## A folder with no base

The reported folder was a copy from before the first deploy, so it can have none. The closest revision stands in. Where two are as close, the folder has edited the very line that was changed, and nothing tells a fresh clone from a stale one. It is refused.
That alone would refuse one engineer who upgrades and then puts a limit back. 0.7.0 left `.plant.toml.deployed` at each deploy, and its date says up to which revision the folder is current. A clone gives that file a new date, so the date counts only for revisions that 0.7.0 recorded.

## Rollbacks

A rollback leaves the files as they are, and its author then mends them and deploys. So it moves that folder's base. For every other folder it is news, or they would bring the bad program back.
A pull in the first folder would then take the withdrawn program for an edit, so the note keeps those digests too.

## What a second tester found

A model tester undid a change in five more ways, each with exit status 0.

| Way | Rule now |
|---|---|
| `--keep` after a further deploy of that file | It keeps the file against the revision that was shown. Comparing `FILE.running` would miss a user who has deleted or renamed that copy |
| A change came by git, or by an unsettled pull, and was then rolled back | Each file's base follows the later changes that it has |
| A deploy to a bench left a base that passed for lost revisions | A base whose number the plant has for another revision counts as none |
| A folder with no base was older than all that `--keep-revisions` had left | What differs is left to the user |
| A stale clone of a folder of 0.7.0 | A folder that is younger than a revision has not deployed it. The revision's `origin` names no machine, and so could not tell |

## What it does not see

An editor that saves an old buffer over a pulled file makes an edit like any other. A plant with a single revision has no news for a folder with no base.
On a file system that keeps no time of creation, a clone with `.plant.toml.deployed` and no base takes all that 0.7.0 deployed before the cloning as known.
