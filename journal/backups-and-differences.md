# Backups of a plant, and changed lines

## What a whole backup holds

Retained values alone cannot rebuild a plant: after a deploy, the programs that run are in revisions, and the files may have been edited since.

| Option | Against |
|---|---|
| Values only | Needs the right programs from somewhere else |
| Values and the newest revision | It runs, but nobody can read or edit the programs |
| Those, and the sources where the description names them | A revision has only the files' own names, so their folders must be worked out |

We took the third, and the test deletes all but the keys and rebuilds from it. That test caught the first version, which read the description in outline, as
most commands do, and so knew no program's path. The keys stay out, since a token that only reads may make a backup. A backup never replaces a folder, because
somebody may have started a plant in an old one.

The first version gave 16 threads a stretch of the controllers each. A description lists slow controllers together, and each call waits for a scan.

| 600 controllers on 30 hosts, periods stretched 100 times, one run each on a busy machine | Backup | Restore |
|---|---|---|
| 16 threads, in the description's order | 194 s | 199 s |
| Four calls at once for each host | 22 s | 33 s |

## Whose backup it is

Every release has begun a backup with a comment that names the controller, so the check needs no new format, and covers old files. `--from` takes the owner's name, and is
no plain `--force`: a script that has it still refuses a third controller's file. The host checks too, for clients of the API.

## Changed lines

The search is dtl's, from Debian. Running `diff` would have needed temporary files and a process for each file. dtl's time grows with the number of edits times the length,
so lines that only one side has are left out first. A file of 200,000 lines that is wholly rewritten then needs no search at all. The test applies the hunks to the old text, and compares.
