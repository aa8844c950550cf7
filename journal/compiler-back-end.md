# The compiler's back end

## The problem

Thirty hosts start at once, each with about a dozen programs. All must run within 5 s, and a host must
stay under 64 MB. A scan must give the same bits everywhere.

## Options

The choice of C was made on the memory limit, and measured afterwards. One synthetic function (a
condition, a real filter, a checked division and a checked index, repeated) went through each back end
at `-O2`. LLVM was given clang's unoptimised bitcode, whose making was not timed. Medians of three, on
a busy 32-core machine:

| | C, gcc as a process | libgccjit 12 | LLVM 14 in process |
|---|---|---|---|
| Compile, 100 repeats | 297 ms | 228 ms | 120 ms |
| Compile, 1,000 repeats | 3.0 s | 2.8 s | 5.3 s |
| Scan, 100 repeats | 101 ns | 106 ns | 80 ns |
| Scan, 1,000 repeats | 4.2 µs | 4.0 µs | 4.4 µs |
| Peak memory of the calling process, 100 and 1,000 repeats | 3 and 3 MB | 37 and 122 MB | 65 and 98 MB |
| Main packages on a host | gcc, cpp, libgcc-dev, binutils: 125 MB | libgccjit, libgcc-dev, binutils: 56 MB | libllvm, libz3: 127 MB |
| More to install for a build | Nothing | 0.1 MB | 313 MB |

Scan and compile times do not separate them. Memory does: either library would need a helper process
to keep a host under its limit, and gcc already is one. C can also be read, and run under the
sanitizers. The price is that every host needs gcc.

## Large programs

The first version wrote one C function for each POU, in one file. 10,000 dense lines took 16 s as 100
blocks, 38 s as one CASE and 63 s as one body, against 3.6, 8.3 and 9.1 s for 2,000.

| Change | Effect |
|---|---|
| Divide long bodies into functions, and those among files built at once | 3.3 to 4.7 s, but 27 to 31 s of processor time |
| `-O1` beyond 12 files | Halves the processor time. A 2,000-line body scanned in 2.0 µs instead of 1.85 |
| `-Og` or `-O0` instead | Only a further quarter, so not taken: gcc's floor is about 0.8 ms a line here |
| Treat a structure of over 500 members as bytes | Every file had repeated its definition. At 40,000 lines the CASE fell from 113 to 68 s of processor time |
| Count a call as 15 nodes when dividing | A caller of all of OSCAT had pulled hundreds of small functions into one file: 4.9 s became 1.1 |

One wrong turn: small functions are copied into each file that calls them, so that they can be
inlined. That at first applied to the divided parts too, which put the 1,000 arms of the CASE back into
one file, and took 55 s.

10,000 lines still took 7.2 to 9.9 s on 2 busy cores. No pass of gcc stood out, so many were dropped:

| Options | Time for one file | Scans, against matiec |
|---|---|---|
| `-O2` | 0.32 s | 0.48 |
| `-O1` | 0.21 s | 0.54 |
| `-O1` without 17 passes: taken | 0.15 s | 0.58 |
| `-Og` | 0.14 s | 0.81 |

Dropping 17 more options gained under a tenth. The rest came from less C: a plain heading for a `FOR`
with a constant end, saturation out of line, and neighbouring arms of a CASE in one function. gcc is
also started once for each core that may be used, not for each core of the machine. Together these
halved the time.

## Results that depended on gcc

The fingerprint by which hosts pair first held gcc's version, so a host that had been patched could not
pair with one that had not. The guess was that the version made no difference. Running the same programs
through gcc 11, 12 and 16 showed that it did, twice:

- **The bits of a not-a-number** follow the order of operands, which gcc may choose. Of 10 random programs,
  3 differed between gcc 11 and 12, and 9 between 12 and 16. Now a computed one is replaced before it is
  stored or passed. Testing every store of a real cost 8%. Testing only computed values costs 4%, and 20%
  in the worst program. Without a branch, gcc's select lay on the critical path and cost 20% in the mean.
- **`0.0 - DINT_TO_REAL(0)`** was -0.0 from gcc 12 on, which is wrong. No random program had shown it; one
  written for the purpose did. `-frounding-math` cures it, but stops gcc from folding inexact constants.
  Putting both operands in variables cures it too.

Other such faults may exist in versions that were not tried. The fingerprint still covers the generated
C, not the checked program: that refuses a pair after a harmless change to the emitter, but needs nobody
to remember to raise a version after a harmful one.

## The cache

An entry is named by a hash of the C, gcc's version, target and options, and the maths library. One
process builds under a file lock, and renames the result into place. A digest at its end is checked
before loading. The C holds no names or line numbers, so a changed comment compiles nothing.
