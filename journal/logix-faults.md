# Faults under a fault routine of Logix

**The problem.** To run a fault routine, the importer guessed which operands an instruction works out, and tested them beforehand. It guessed wrongly in both directions. And a fault that stood undid what its routine had written.

## Which subscripts fault

| Option | Result |
|---|---|
| A better guess for each instruction | A table that each new instruction can get wrong |
| A statement "attempt" in the checker and the emitter | Exact, but the slices, the page's trace and the analysis of reach would each need a case for it. Not built |
| **Test the subscripts of the statements that the instruction becomes** | Built, in `front/l5x/attempt.cpp`. It makes plain statements, so nothing after the importer changed |

A table of 44 instructions puts a bad subscript into each operand, on a true and a false rung. The routine must run exactly where a project with none faults.
Rockwell's manual 1756-PM014 says that the instruction is skipped whole. So add-on instructions, `OSR` and `OSF`, which store their results last, are also tested beforehand on a true rung. A sequencer's position may still have advanced.

## What a standing fault leaves

| Option | Result |
|---|---|
| Undo the scan, and run the routine again | The routine would see the values of before the scan |
| End the scan with no fault, and fault in the next | The outputs would go safe a period late |
| Record the routine's writes as patches | Their size has no bound |
| **Keep the scan as far as it got** | Built. That is what Logix does |

**Cost.** Retained values then come from half a scan. A recording marks such a scan with one more byte at the end of its event, so that a replay runs the program up to its fault.
