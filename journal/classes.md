# Methods, interfaces and references

Of 49 published projects, 8 of those from CODESYS and TwinCAT stopped at methods or interfaces, and 5 more at `AT %I*` alone. The state had to
stay one flat image with no addresses, every call checked, the stack bounded, and the C of released programs unchanged.

## Inherited code

| Option | Why not |
|---|---|
| A table of function addresses in each instance | Addresses differ between hosts, and a wrong pointer could make a scan jump anywhere |
| One copy of each method, and a switch at every call on `THIS^` | Every overridden step of a base's state machine becomes an indirect call, and hides recursion from the compiler |
| **A copy of each inherited method for each block that runs it** | Chosen. A call on `THIS^` or on a variable is an ordinary call, so the marks, step counts and frames work as before |

Copies are made only when called, and a limit bounds them. A copy sees the names that its base sees. We first resolved inherited
*declarations* in the extension, where a constant of the same name changed the size of the base's array.

## Finding the class

An interface is an offset, like a pointer. A block that extends, is extended or implements begins with a constant four-byte mark.
Being constant, the mark is never carried by a restart or a change, and clients cannot write it. A call switches on it, and each arm checks
that its class fits the image there. So a forged mark can do no more than any wrong pointer. A reference of two words (offset and class)
would have needed no mark, but `POINTER TO Base` must stay four bytes. Copying an instance keeps the target's mark, or
`base := reference_to_extension` would let methods write past `base`.

The switch first stood at each call. With blocks that call each other through one interface, the code grew as their number squared.
Now each method of an interface has one *router*. The blocks below extend one base with 17 steps, and override three of them:

| Blocks | Compile, on 4 cores: direct calls | Through an interface | As a tree, a switch at each call | As a tree, with routers |
|---|---|---|---|---|
| 15 | 0.6 s | 0.6 s | 0.7 s | 0.7 s |
| 101 | 1.0 s | 0.8 s | 7.8 s | 1.3 s |
| 301 (5,500 lines) | 2.3 s | 3.4 s | 121 s | 3.9 s |

A scan of the 101 takes 1.4 µs with direct calls, 2.5 µs through the interface, and 6.2 µs as a tree, which makes two such calls for each
block. With a switch at each call the tree took 4.0 µs. Each figure is one run on a loaded machine.

## Calls that come round

A machine that calls its units through an interface that it also implements looks recursive, and that is how PackML frameworks are built.

| Option | Why not |
|---|---|
| Refuse any possible cycle | Refuses those frameworks |
| Fault when a method is entered twice | A unit cannot hold a unit of its own block |
| Unroll the cycle to a fixed depth | Multiplies the code, and the bound on operations grows exponentially |
| **A frame for each level, up to 32** | Chosen, only for methods in a cycle. Each is charged steps, so fanning out cannot take years |

The depth is a C parameter. A counter in the image could be reset by a wrong pointer, and the stack would then overflow.

## Stale references

A reference to a method's variable outlives the call. To fault when it is *stored* would stop correct code, such as a block's input that
is used only within that call. Instead such variables have lines of their own, each with a flag that is set while the call lasts. A
reference to a lasting variable pays one more comparison. Sharing frames would let another method make a stale reference seem sound.
Methods in one cycle shared theirs at first, and a test showed `__ISVALIDREF` giving TRUE there. Now each has its own for each level, which
costs at least 2 KiB of the space that a scan clears, for each such method that lends a variable.

## FB_init

Run in the first scan, it would overwrite retained values after each restart. So it runs when the program is loaded, and its result is the
initial image. Old values then go over it, as the vendors' manuals order it, and no flag is needed. The price is that a new instance cannot
enter itself in a list that an online change carries over. The vendors run it against the live program. That write was first lost without a
word, so a new valve would never have been called. Now the change is refused:

| Option | Why not |
|---|---|
| Run it on the live variables | Needs a second initial image, and a fault would come in the middle of a change that every host must make alike |
| Compare the two initial images | Misses one instance swapped for another, and a flag that every instance sets |
| Refuse any `FB_init` that could write outside its instance | Refuses a new station that brings its own list |
| **Watch the writes as the program is loaded** | Chosen. The layout lists them by instance. Code that both a set-up and a scan run pays one branch for each write |

## Online change

The first test on a running plant found that every deploy asked for `--accept-loss`, since any pointer *might* not be followed. That
would teach people to always give it. For an interface or reference, the plan now lists what it could lead to, and warns only if one of those goes.
Pointers keep the old rule.

## What was kept

The 43 released programs, with the nine of the speed benchmark, have the same C and ids, so their scans are unchanged. Processor time to
compile 10,000 lines, three runs each before and after: `blocks` 5.7 to 6.6 s and 5.7 to 5.9 s, `flat` 4.9 to 6.6 s and 5.5 to 5.6 s.

Under ASan, the fuzzers found nothing in 122,000 texts, 50,000 XML documents, and 207,000 more texts of which the accepted were also built and
run. The mistakes above came from reading and from the plant.

## Published projects

| Tool | Run, before and after | Refused for one named reason | Several reasons, or other errors |
|---|---|---|---|
| TwinCAT, 27 | 8, 18 | 11, 7 | 8, 2 |
| OpenPLC, 18 | 1, 1 | 14, 15 | 3, 2 |
| CODESYS, 4 | 0, 0 | 2, 3 | 2, 1 |

One of OpenPLC's 15 puts a `DWORD` at a 64-bit address. Of the last five, four have two named reasons each, and one has its author's syntax errors. Ladder stops most of OpenPLC's, and vendors'
libraries most of the rest. Of 17 more object-oriented projects and exports, three run, with a PackML one among them. Eight others lack only
`ADSLOGSTR` or `DRAND`, or those and an XML library.

A second search looked only for machines written in Structured Text, and each project that failed for a fault of ours showed a different one:

| Tool | Run | Refused for one named reason | Their authors' mistakes |
|---|---|---|---|
| OpenPLC, 3 | 3, one of them after `n : INT AT %MW0` was accepted | 0 | 0 |
| CODESYS, 5 | 2, one of them after `PID_FIXCYCLE` was added | 1 | 2, one of which first stopped at a variable as an initial value |

The one with `PID_FIXCYCLE` showed that no call of `PID` could name `RESET`, which was taken for a counter's `R`. Our tests had only written it as a tag.
