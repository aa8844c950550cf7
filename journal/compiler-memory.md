# One image, and knowing what changed in it

These were settled by reasoning and tests, except where a figure is given.

## No addresses

A copy of the image must continue on another host, yet existing code does arithmetic on pointers.

- A reference is a 32-bit offset, checked against the image when it is used. Only the part that is
  used is checked, because OSCAT points to `ARRAY[0..32000] OF REAL` whatever the real length.
- `VAR_IN_OUT` is a C parameter and is never stored, so it needs no check.
- A function's variable may have its address taken, so it needs an offset too. A second address space
  on the stack would cost a branch in every access, and dangling references would read garbage that
  differs between hosts. Plain frames in the image would be replicated. So the frames lie at the end of
  the image, at fixed places since there is no recursion, and are zeroed after each scan. They never
  differ between scans, and need no marks.

## Marks

| Write | Marked |
|---|---|
| To a fixed place, or into an array of up to 256 bytes | Once a scan, whether it happens or not |
| Inside a function block | By its caller, which knows where the instance is |
| Into an array of up to 4 KB, in a loop with a round for each of its lines | Once, before the loop |
| Any other | When it happens |

The third row came from reading the machine code of a table loop, where each write had gained four
instructions. The `loops` benchmark went from about 1,290 to 970 ns.

## Bounded scans

Counting loop rounds alone does not bound a scan. Sixty functions that each call the next twice have no
loop at all, and a million rounds may each copy a megabyte. So the compiler adds up the operations in
each POU, refuses too many outside loops, and charges a heavy round as several steps. If the
types and limits of all loops keep a scan within its budget, nothing is counted at run time.

## What the standard leaves open

- **Small integers** are worked out in 32 bits. Wrapping each operation is simpler to state, but breaks
  `raw * 100 / 27648`, which works under matiec.
- **`SHR` of a negative number** first shifted in zeros. Five of 166 OSCAT functions then gave wrong
  dates, all through `SET_DATE`, which needs `SHR(-1, 1)` to be -1. No test of our own had caught it.
- **`AND` and `OR`** skip a right side that could fault. With every index checked, evaluating both
  sides would stop code that has always run elsewhere.
- **Narrowing** needs a conversion. Allowing it would gain 6 of OSCAT's 542 POUs and hide real mistakes.
- **`TIME`** is 64-bit nanoseconds, since periods go down to 2 ms and plants run for years. The cost is
  that OSCAT's trick of letting a 32-bit clock wrap does not carry over.
