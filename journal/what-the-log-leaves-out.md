# What the log leaves out

## The problem

Twenty large controllers with 240 retained bytes in all had a log of 76 MB. After 16 controllers of 4 MB had come and gone, a log had 61 MB, and its host kept the same states in memory.

## Variables that are not retained

Only changes were limited to the retained parts. Each rewrite stored whole images, and the file could grow to a multiple of their size.

| Option | Result |
|---|---|
| Store only the retained parts, and read the rest as zeros | Not built. A warm restart into another program or release may read a value that one into the same program does not. That value was at least its initial one, and would become zero |
| Only leave out runs of zeros | Loses nothing, but a table that the program has filled stays in the log, with values that are out of date |
| **Store the initial values of the rest, and leave out runs of zeros** | Built. The file's limit follows what its records take. A large table with declared values still takes its room |

The end of a run is stored whole, as before. The next run's first state then sets the rest back.

## Removed controllers

The manual promises that a controller which is added again has its retained values, so nothing may be deleted.

| Option | Result |
|---|---|
| Delete after some time | Not built. It gives up data that cannot be replaced |
| Compress them in memory | Not built. It still grows with each controller, and each rewrite stores it again |
| Move the whole entry to a file | Not built. A deploy asks the log which controllers have run, and a missing file would look like one that never ran |
| **Move the image to a file, and keep the rest with that file's digest** | Built. About 5 KB of each stays in the log. A missing or damaged file counts as a lost disk for that controller |

The file is synced before the log lets go of the image, and is deleted only after a rewrite has the image again. A controller that has only moved to other hosts stays in the log, since the plant's size limits those.

## The cost

Format 6 has two more kinds of record, so both take effect with the commit of 0.9.0. Removing a controller, or adding it again, rewrites each of its hosts' logs once.
A run's first state takes one more image of memory for a moment, on the store's thread. Nothing on a scan's path has changed.
