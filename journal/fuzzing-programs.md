# Fuzzing whole programs

A throwaway generator wrote well-typed programs with inheritance, interfaces, properties, `FB_init`, references, pointers that stray,
packed structures, strings, located variables in blocks and `VAR_CONFIG`. The build had the address and undefined-behaviour
sanitizers, which also cover the compiled programs.

| How | How many | Crashes and reports |
|---|---|---|
| `vplc run`, for 40 scans each, for 10 minutes on 4 cores | 504 programs: 256 ran, 234 faulted and 14 were refused | None |
| The same, with one to three words replaced | 2,016, of which 116 ran | None |
| Deployed one after another to three hosts, with reads, backups, restores and pauses | 23 | None |

The sanitizers see a write that leaves the image, and not one to another variable within it. Results were not compared with an oracle.
Checking such a plant's recording found [a bug of the checker](bugs/checker-keeps-outputs-of-a-longer-program.md).
