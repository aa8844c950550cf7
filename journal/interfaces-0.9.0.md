# What the fixes of 0.9.0 cost the interfaces

## The problem

About 14,000 lines of fixes went in unmeasured. So each interface was timed against release 0.8.0, on four CPUs of a busy virtual AMD EPYC.
One command's time differs by 40% there from run to run. So commands that need no plant were counted in instructions, and the builds ran at the same time where they could.

**Nothing got slower by more than the noise, except a check of a program with motion, by a tenth.** That was not traced. Its library is the likely cause, and the check takes 60 ms.

## With no plant

Millions of instructions by `cachegrind`, with the machine code cached.

| Command | 0.8.0 | Now |
|---|---|---|
| `--version`, of which two thirds are the loader | 25 | 26 |
| `check` of the example line, and of the rotary filler | 86, 176 | 84, 193 |
| `check` of the reference plant, and with 9,000 adapters | 855, 1,625 | 869, 1,652 |
| `survey` of 2,000 rungs of Logix, 2,000 of PLCopen, and 10,000 lines of text | 823, 1,454, 1,081 | 831, 1,468, 1,114 |
| `run` of 1,000 rungs of Logix, 500 of PLCopen, and 3,000 lines | 453, 393, 416 | 457, 391, 427 |
| `run` of 40,000 variables | 2,648 | 2,441 |

## On a running plant

Sixty controllers ran on six hosts at stretch 10. The builds took turns three times, and each cell has the three medians, in ms. The controller's period is 20 ms.

| Command | 0.8.0 | Now |
|---|---|---|
| `up`, until all are protected | 1,508, 1,223, 1,459 | 1,433, 1,562, 1,465 |
| `status` | 32, 23, 28 | 34, 29, 40 |
| `status`, after three deploys | 38, 38, 36 | 29, 36, 36 |
| `read` | 40, 39, 40 | 40, 39, 40 |
| `write` | 40, 20, 40 | 39, 39, 41 |
| `stop` | 202, 102, 201 | 102, 100, 101 |
| `start` | 102, 201, 200 | 201, 201, 201 |
| `restore` | 115, 97, 114 | 116, 98, 138 |
| `deploy` of all programs | 3,304, 3,423, 3,288 | 3,192, 3,560, 3,543 |
| `drain` | 4,564, 4,403, 4,353 | 4,617, 4,548, 4,265 |

`stop` and `start` ran in turn, and go in steps of 100 ms. Their sum is the same.

## Clients

Each cell is three runs.

| | 0.8.0 | Now |
|---|---|---|
| HTTP writes a second, by 240 clients (`bench/writes.py`) | 4,374, 6,537, 5,825 | 6,380, 6,890, 6,343 |
| A stop beside those, median in ms | 91, 49, 46 | 18, 21, 24 |
| Cores of the host with an HTTP stream of 40,000 tags (`bench/plant_clients.py`) | 0.21, 0.21, 0.23 | 0.22, 0.23, 0.21 |
| The same for the MQTT node | 0.20, 0.19, 0.19 | 0.22, 0.20, 0.20 |
| A Modbus read of 120 registers, in µs | 36, 33, 36 | 36, 35, 29 |
| A Modbus write of 100 registers, in ms | 20.3, 20.1, 21.4 | 21.0, 20.6, 20.6 |
| Cores of `vplc-opcua` for 50,000 changes a second (`bench/opcua.py`) | 0.30, 0.31, 0.41 | 0.28, 0.39, 0.42 |
| A write by OPC UA, in ms | 27, 25, 22 | 26, 26, 24 |

One of the new build's first 600 Modbus writes got an exception, whose code was not noted. It did not come again in 1,600 more.
