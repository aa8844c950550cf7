# Results that CODESYS was recorded to give

## The problem

The rules for CODESYS and TwinCAT came from manuals alone. The public repository `he-man86/volt` holds small programs with the values that CODESYS 3.5.21 gave for them in simulation on a PC.
It also holds a few runs of diagrams, and the networks of four real projects. None of it is in this repository. TwinCAT was not run there either, so we take it to be the same.

## Structured Text

Of 3,802 programs with values to compare, 2,686 gave the same, 664 were refused, 6 faulted and 452 were reported to differ. Dozens of those last are only how our comparison reads names and text.
The programs seek out corners, so these shares say little of a plant's code. Well over a hundred of the differences are reals that are too large for their integer.

| Difference | Outcome |
|---|---|
| `F_TRIG` and a falling contact do not fire in the first scan | Followed. Here every such contact had pulsed at each start |
| `FOR` reads its end and step in each round, as matiec's C does too | Followed. Such a loop is charged round by round |
| `s[0]` is the first character, and a `BYTE` | Followed. `ADR(s[1])` had been one character early |
| An enumeration or subrange starts at 0 | Followed. Only TwinCAT's own enumerations had, so an exported `(Reverse := -1, Neutral)` began in reverse |
| `SHL` of a `BYTE` into a `WORD` keeps its bits | Followed, since code joins bytes so |
| `OR` and `XOR` bind alike | Refused without brackets, since TwinCAT may differ |
| An edge on a coil has no effect | Refused |
| An instance's initial value for a pointer wins over the block's own | Refused. The first call had overwritten it |
| Reals out of range, wide shifts, negative times, the text of reals, mixed signs, sizes | At first left, on the wrong guess that most would need a second set of types. See [the second comparison](#the-second-comparison) |

The recorded runs of `BLINK` agree with our rule, by reading.

To give `F_TRIG` a second block, as counters have, would have kept one file from passing its instance to another. It is an alias with another initial value.

## The second comparison

A second reader compared 3,824 programs with a new script, which allows reals a rounding error and leaves out six that read the clock. 2,824 agreed before that review, and 2,952 after it.
The kinds were sorted by the programs' names, and how often a plant meets each is a model's judgement.

| Kind | In a plant | Differed | Differ | Outcome |
|---|---|---|---|---|
| Times wrap, and have whole units | Often | 73 | 27 | Followed. Left are negative long times, a `TOD` past midnight, huge or negative factors, and calls that CODESYS makes twice |
| Reals and times as text | Often | 64 | 4 | Followed, but no rule was found for an eighth digit. One of the four had agreed |
| Characters outside ASCII | Often | 44 | 44 | Left. They depend on a project option |
| Positions, lengths and reading of strings | At times | 16 | 7 | Followed, except for malformed, wide or very long numbers |
| Signs and widths | At times | 19 | 1 | Followed, and five are refused. `ULINT / SINT` is left |
| Not-a-number and last digits | Seldom | 9 | 9 | Left. CODESYS's `LIMIT` would drive an output to its top |
| Sizes and addresses | Seldom | 18 | 18 | Left |
| Declarations, names and others | Seldom | 21 | 10 | Ten are refused. Left are four orders of setting up, three constants that overflow their type, an early copy of an instance, `ROL` of a sum, and `THIS^` of a temporary |
| A `FOR` past its type's end, or with a call as its step | Seldom | 7 | 6 | The call is refused. With no `EXIT`, most of the others never end in CODESYS |
| A `BOOL` above 1 | Seldom | 9 | 9 | Left |
| A real outside its integer | Often | 124 | 124 | The manual calls it undefined, also for a negative real and an unsigned type |
| A shift by the whole width or more | Seldom | 12 | 12 | Both vendors' manuals leave it to the target |
| Only how a value is shown | | 7 | 7 | |

The recordings have the UTF-8 option on. Of 16 more with it off, 12 differ, so vplc matches neither setting. To follow one would change what stored strings mean.

A `TIME` needed no second type: each result is cut to 32 bits of milliseconds. Without that, a difference of two stamps that had passed through a `DWORD` was negative after 49.7 days.
Charts take their time from `LTIME()`, so that they do not wrap. To refuse a negative time by a fault would have stopped lines on `PT - ET`.

| Nanoseconds for a round, the range of six runs on a busy machine | The standard's `FOR` | Read again | And after the review |
|---|---|---|---|
| A sum of an array | 0.41 to 0.63 | 0.56 to 0.78 | 0.55 to 0.79 |
| `t := t + T#1ms` | Under 0.1 | 0.45 to 0.66 | 3.2 to 3.4 |

The first `FOR` that read its end again did so before it had stepped, and at first with the counter of an earlier scan, so `TO 6 - i` was wrong. Index checks never rested on a loop's range.

| Rule | Second source |
|---|---|
| `FOR` | An article by ekvip on TwinCAT's loops. It also has the end read twice in a round if there is a `BY`, which we do not follow |
| String indexes, and 255 characters | The manual of CODESYS |
| `SHL` into a wider variable | That manual computes in 32 bits or more, but both vendors' pages on `SHL` go by the operand's type. The recording decides |
| `F_TRIG` | A blog on TwinCAT reports that it starts unlike a negated `R_TRIG`. Only its opening could be read |
| First values, a `PT` of 0, and the flow charts of Logix | None was found |

## What still differs

A third comparison, of 3,809 programs, followed what was left. Reals had to be exactly equal this time. The new results belong to [the rules of 0.8](rules-of-a-revision.md), and `strings` was `"utf-8"`, as in the recorded project.

| | Release 0.7.0 | The rules of 0.8 |
|---|---|---|
| Agree | 3,128 | 3,219 |
| Refused, mostly for what is not supported | 507 | 511 |
| Fault | 14 | 3, for the budget of steps |
| Differ in a value that is now followed, or is refused | 95 | 0 |
| Sizes and addresses | 19 | 19 |
| Last digits, and the bits of a not-a-number | 17 | 17 |
| Bytes after a string's closing zero | 1 | 12. The others had faulted or been refused, for an index at that zero |
| A `BOOL` above 1 | 9 | 9 |
| `STRING_TO_TIME('1500')`, which gave 67 ms, and the date of a `TOD` that changes between two calls | 3 | 3 |
| Only how a value is shown, or the comparison's own `addresses` | 16 | 16 |

A wrong guess was that the 124 reals out of range were still open, as the table above says. Release 0.7.0 already wrapped them, and only `TRUNC` beyond a `DINT` was left.

| Choice | Why |
|---|---|
| `LIMIT` of a not-a-number gives its top | It is less safe than the bottom, but it is what the program did on its own controller. The manual says so in bold, and the deploy names each place |
| A `FOR` goes round only if it has an `EXIT` or `RETURN` | Any other hangs in CODESYS. To copy that would only turn a loop that ends into a fault. With constant limits it is refused, since a large step can go round and still end |
| `DT_TO_DATE` calls twice | To refuse it would need an edit of the vendor's file, for the usual case of a function that only reads a clock. The recorded value is the first result less the hours of the second |
| An `LTIME` has no sign only in operations | Its bits were right already. A second type would have changed tags, links and stored values |
| `strings` is asked for only where it matters | To ask of every program with an umlaut would refuse those that only show a message, whose UTF-8 every client reads well. To assume the vendor's default would be a guess, and the recorded project itself has the other setting |
| A shift of a plain number by a constant counts modulo 64 | Modulo 32 was tried first, and broke `SHL(1, 40)` into a `DWORD`, which CODESYS works out as 0 |
| The eighth digit is left | 1.2345679E-08 has it, and 0.0001234568, of the same digits, does not |
| Bytes after a closing zero are copied | They were left at first, as an accident. But a telegram for a serial line is often a literal with `$00` in it. A variable is copied whole only in a program that indexes a string or takes an address, since no other can tell, so the others keep their ids |

With the option off, 13 of the 16 recordings agree under `"windows-1252"`. The others differ only after the closing zero.
With no `strings`, 51 of the programs are refused until it is chosen.

## Why the rest stays

The recordings were read once more for each difference that was left. The copy of a string had a rule, and is now followed. The whole comparison was not run again, so the counts above are from before that.

| Difference | What the recordings show | Why vplc does not follow |
|---|---|---|
| Bytes after the zero of a result of `CONCAT`, `LEFT` or a conversion | Pieces of the recording process's addresses, and of earlier strings | They are old memory, and differ from run to run |
| `STRING_TO_TIME('1500')` is 67 ms | One case, and no other bare number | No reading of the digits gives 67. To return it for all numbers, or 1.5 s, would be as much a guess as 0 |
| An eighth digit | Three values have it: 123456792, 1.23456791E-8 and a ninth. 1.23456778E10 and a seventh have seven | The shortest text that reads back, a limit on the mantissa and the first digit each contradict one of these. A rule fitted to three values would change others that agree now |
| Last digits, and the bits of a not-a-number | The results of one processor and its library | CODESYS itself gives others on another target. A standby must get the same bits as its primary, so vplc has one set |
| A `BOOL` of 2 | `IF b` and `IF NOT b` are both taken, `b = TRUE` and `b = FALSE` both fail, and the tool cannot show the value | This one has a rule for operators. But timers, edges and outputs have no recording, and would get a value that is both on and off. It stays TRUE, and `vplc check` names each pointer that can make one |

## Real networks

388 networks were rewritten as `.TcPOU` files, each by itself, with empty stand-ins for the blocks that they call. Four were refused for `???` at an output, which CODESYS takes as no variable, and now vplc does.
All but one now run, and that one has a stand-in's parameter of the wrong type. A separate interpreter could follow 206 of them, some with parallel branches, and agreed for 1,500 scans of random inputs.
It shows slips in reading the format, and not what CODESYS does.

## Further projects of OpenPLC

Of 34 more that Beremiz and matiec run, 31 gave their values, two have the address `%IX100.8`, and one differed. It has a `TON` with a `PT` of 0, which matiec lets run out only in the next call.
That is now followed. It goes by program and not by declaration, since a flag in each timer would have changed the layout of all. Beremiz's own examples are not counted: most need its extensions, or have CANopen's addresses.
