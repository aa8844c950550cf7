# The same values from a deploy, a start and a restore

**The problem.** A deploy and a start share one plan, but asked different questions of it. A restore matched names by itself, and knew no types. Kinship of blocks, the enumeration that indexes an array, and addresses in integers were guesses. A program's id left out names that the plan goes by.

## The id

| Option | Why, or why not |
|---|---|
| Let a seat take the newer layout of an equal id | It comes with the roll, but nothing would carry the running values, and hosts would save one state under two layouts |
| **Under the rules of 0.9, the id covers the whole layout** | Any edit that the plan can see is then a change of program |

So the first deploy after the commit changes every controller. A later release that adds a note to the layout must keep it out of the id under these rules.

## A restore

| Option | Why, or why not |
|---|---|
| The backup holds its layout, and the restore runs the plan | One mechanism. But the text must be parsed by the old types, which only a compiler has. A layout would be a large opaque line in a file that people edit, and a damaged one would reach the planner of a running host |
| **The backup states what the plan's decisions need, and the restore calls the same functions** | `are_unrelated`, `is_renumbered` and `holds_address` each exist once. The comments can be read and mended by hand |

A seeded test makes random sets of 29 kinds of edit. It demands equal bytes from all three, and a named loss from all three or from none.

They still differ in two ways. A restore refuses a number that does not fit, where a deploy with consent clamps it. And it moves the elements of an array that an enumeration only indexes, where a deploy asks and keeps them by number.

## What it costs

More lines are marked `!`: a renamed enumerator in an array's bounds, another add-on instruction, and any change of layout in a program that may keep an address in an integer. That search ignores the order of statements, so it may ask in vain.
A backup has a line for each retained instance's declaration. Its strings show what earlier, longer texts left behind their zero. Hosts of 0.8.0 refuse such a line, and a time of day in nanoseconds.
