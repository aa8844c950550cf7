# The survey, and stand-ins

## The problem

Of 28 public projects, 23 did not run, and `vplc run` said little about why. Five got one line about one file, since a foreign file ended the run before anything was read. An error of the parser kept the checker from running, and one refusal hid every ordinary error. A variable of a missing type silenced each statement that used it, and a `CASE` on such a variable hid all its arms.
For a production filler in Logix, `vplc run` listed its refused instructions, and none of the 190 uses of axis members that vplc lacks.

## Options

| Option | Verdict |
|---|---|
| A scanner of its own, which counts known words | Not built. It would drift from the compiler, and could say "runs" of what does not |
| Compile, cut out what was refused, and compile again | Not built. One pass over the filler takes 5 s, and it has 76 kinds of blocker |
| Draft stand-ins first, and survey the project with them | Not built. Wrong guesses come back as false errors: with the drafts added, a bagger gets about 30 |
| The compiler goes on, and tells `Findings` of everything | Built |

`Diagnostics` with a `Findings` keeps every error, and stops only where a later phase needs a sound tree. A missing type becomes an empty structure, so that what holds it is still laid out. Code that touches one fails with no message, and `GapFinder` then reads that statement for the types that it shows. The names in text that was not read are noted, so that they are not listed again as missing.

The share counts statements and rungs. Files or units would call a project with one bad line in each file 0%, and lines would count comments and markup.

## Stand-ins

A stand-in is a program file with a line `{stand_in}`. The other choice was a key `stand_ins` in the description. With the line, revisions, backups, `vplc pull` and the program's view needed no change, and a stand-in that is copied into the project's folder is still refused while it is empty.

Two rules keep a draft from running. An empty body is refused. But a type or a constant has no body, and an enumeration's numbers are a guess, so each draft also has a line `{unfinished}` that the engineer must delete.

A qualified name is resolved in the tokens, before parsing, and only for a name that a stand-in for that library declares. So it cannot come to mean the project's own block. A variable with the library's name would make that ambiguous, and is refused.

## What failed

- A missing name inside a block whose base is missing was first always taken for a member of that base. `MEMSET`, a library's name and two enumerations then became members. Names in capitals, names that begin with `E_` or `F_`, and qualifiers with a capital now count as global. It is still a guess, and the manual says so.
- Constants were first drafted with no value, so all were 0, and one project got 120 errors about `CASE` labels. Their value is now `__UNKNOWN`.
- A default period of 1 ms made a blocker of a task of the Logix process unit. With no `--period`, any interval passes.
- Checking the code that is made of an export's rungs took a third of the filler's survey and 230 MB, and found nothing in the four exports that have blockers. It is left out once the reader has found one.

## Measured

The 42 MB filler takes 3.7 to 5.4 s and 663 MB on a busy 32-core machine, where `vplc run` takes 3.6 to 5.5 s to refuse it. It has 76 blockers in 631 places, and 96% of its rungs and statements are accepted. The other 27 projects take under 1 s each.
