# CI in phases

## The problem

`.ci/run` started lint, two whole suites and the builds of two old releases at once. Each suite sized itself for the whole machine. [Each run had one to four different failures](steady-tests.md), and the mends were priorities, repeats and longer watchdogs.

## The design

Builds and lint come first. Then each suite runs the tests that only compute, and after them those on real time. CTest's resource groups give each of the latter two CPUs, and `scripts/isolate` pins it to them in a new network namespace.

| Option, on 32 CPUs | Result |
|---|---|
| **Two CPUs for each real-time test** | Chosen. All 718 passed in 613 s, beside builds that kept the load at 70 to 120. On a calmer machine 746 took 547 s |
| One CPU each | About 430 s, since the longest modules then set the end. But a field starts fewer workers on one CPU, so `test_field` failed, and no two threads of a plant would ever run at once |
| CTest's `PROCESSOR_AFFINITY` | Not tried. It needs CMake's own libuv, and Debian's CTest links the system's |
| One CTest run for both builds | Not tried. Tests with equal names would get each other's properties |
| Every plant with the sanitizers too | The plants hold their CPUs for 7,200 s in all, so two rounds would take 15 minutes by themselves. CI runs the modules of `tests/sanitized.txt` there, and all C++ tests. The rest are run before a release. This is less than 0.7.0's CI ran |

No limit of a test was changed, and no repeat was added. The list of models had left out `spec/receipts`, so the list is now a search of the folder.

Later the upgrade's cases went under the same scheduler, where they had run one after another for 124 s. The simulator's longest tests start first, since with the sanitizers that phase took 285 s for 176 s of work on each CPU.

## Where the time goes

A cold build takes 104 CPU-minutes, and most of that is the standard library's templates in each file. A precompiled header of the standard library saved about 1.1 s of 6 s a file, and with the JSON library in it nothing: gcc instantiates its templates again in every file. It was not kept.

With everything built, the whole run took 1,199 and 1,201 s. Lint had 276 s of that, and the real-time tests ended with a wait for long modules that had started last.
The linters now run side by side, clang-tidy checks a failed batch's files without waiting for the other batches, and more of the long modules start first. Beside other work, lint then took 211 to 335 s and the tests 577 to 636 s. The first run that passed took 1,126 s, with a warm compiler cache.

A cold run still misses 20 minutes, and five runs in a row were not made. With the sanitizers, all 199 modules that CI leaves out passed on 5aba1302, which is before PROFINET.
