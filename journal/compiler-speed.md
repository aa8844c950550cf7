# Scan speed against matiec

The aim was half of matiec's time on programs that the compiler was not tuned on. It was missed.
[The manual](../docs/compiler-performance.md) has the final figures and the method.

Each set of programs counts as held out only the first time that it is run:

| Set | First result | What followed |
|---|---|---|
| 4 programs meant for tuning | 0.38 | It looked finished. That was a wrong guess |
| 10 held out | 0.67, three slower | Marks before loops; faster maths routines |
| 10 made from OSCAT's folders | 0.52, two slower | Short series for `REAL`. An eleventh, repaired later, was slower too |
| 8 new ones | 0.60, none slower | Nothing: they remain held out |

## Where the time goes

vplc gains most on timers, blocks, `LIMIT` and `MAX`, and strings. On a plain loop matiec's output is
already ordinary C with one test of a force flag for each write, and the same gcc compiles both. There
is no half to be had there, and the checks and marks are extra.

`-O3`, with or without `-funroll-loops`, changed the mean of 14 programs by under 1%. It made a CRC loop
more than twice as slow.

## Maths

glibc picks its routines by processor, so it cannot promise the same bits on two hosts. SLEEF's `cinz`
routines do. Nanoseconds a call:

| | glibc | SLEEF, 1 unit in the last place | SLEEF, 3.5 units |
|---|---|---|---|
| `sin` | 11.7 | 26.9 | 12.5 |
| `atan` | 10.8 | 37.4 | 7.6 |
| `log` | 5.9 | 23.5 | 10.3 |
| `exp` | 6.5 | 15.2 | |
| `pow` | 17.7 | 89.2 | |

The 1-unit routines made an arm's kinematics 1.63 times as slow as matiec's, so the 3.5-unit ones
replaced them: that is still 15 digits. `pow` stayed slow, at 1.91 for OSCAT's `F_POWER` and its
neighbours. Taking a `REAL` power as `exp(y × ln x)` in double precision gave 1.1 to 1.6 in noisy runs.
Short series in the generated code, for `REAL` alone, gave 0.8. They are the only maths written here,
so they were compared with glibc for every input that reaches them.

SLEEF's SSE2 forms were up to 40% faster for some routines and slower for others, and were not worth a
second path for other processors.
