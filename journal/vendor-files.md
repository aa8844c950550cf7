# Taking plants' own files

None of five published machine programs ran as its author saved it. The causes were the container (XML), the
editors' extensions to the text, and features that we lack and reported as syntax errors.

## From XML to tokens

| Option | Why not |
|---|---|
| A converter command | Errors and faults would point into text that the user never saw, and revisions would not hold their files |
| Blank out the tags, and keep each character in place | Suits TwinCAT, but PLCopen's declarations are elements and have no text |
| Build the syntax tree from the elements | A second reader of types and values, with limits of its own |
| **Cut the file into passages, each with its position, and join their tokens** | Chosen. There is one parser, and each token carries the user's line |

After an entity such as `&lt;` the line is right, and the column is short by the entity's length. A folder is expanded when it is
compiled or stored, not when the description is read, since descriptions are cached and a new file would be missed.

## The text

Each extension is accepted only where 0.3.0 gave an error, and becomes statements or variables that exist already. The emitter did not change.

- A global keeps its plain tag unless two lists share the name. Always qualifying it would have renamed retained variables.
- A missing closing keyword could also be a file that was cut short. So it is refused where an earlier unit in the file has one.
- `AT %I*` was refused at first, since as an ordinary variable it drives nothing. But it alone stopped five of 27 TwinCAT projects, and TwinCAT
  runs unlinked variables too. Now `VAR_CONFIG` gives the address with no edit to the project, and each that has none gets a warning.
- In XML an unknown type or function is far more often from a library than mistyped, so all are listed in one message.
- An unsupported feature hides ordinary errors, which mostly follow from it, and is named once however often it occurs.

Seeding the fuzzer with published programs found an older fault: a program's own `MIN` replaced the one that the standard timers call.
We had also guessed that PLCopen's strings are always quoted. OpenPLC's editor saves them as typed.

## Devices

Refusing a 32-bit variable over a block with no stated order would stop plants that followed 0.3.0's manual, which promised the low
word first. So hosts and fields take such a block, as they must beside those of 0.3.0, which do not know the key. A warning let a
wrong number through, so `vplc check` and `vplc deploy` refuse it. Stating `"low_first"` would have counted as a new coupler and needed a stop, and now does not. Write functions are set for the device, not the block, since `setup` and the watchdog need them too.

Beckhoff's BK7300 manual says that the watchdog time can be written only while the watchdog is not active, so a `setup` that is repeated on
each connection could keep such a device absent. Ignoring every refusal would hide a wrong time. The field reads the register back instead.

Many gateways take only one or two connections, so the units behind one share it.

| Option | Why not |
|---|---|
| A lock around each request | A silent unit holds the others for a whole timeout, at least a second, and they all go absent. Its late answer would reach the wrong unit |
| Every unit's request in flight at once | The standard allows it, but a small gateway may serve only one |
| **One at a time, but overtake after a quarter of the watchdog** | Chosen. Answers are matched by their transaction's number |

A relay thread in front of libmodbus did this at first. `modbus.md` says why the field now frames requests itself, and
`bugs/n59-silent-unit-starves-neighbours.md` when the shared connection is closed.
