# Scale

[docs/scale.md](../docs/scale.md) has the current figures, and [another entry](scale-runs.md) every run. This is how they came about.

## Reading a description of 5 MB

At 6,000 controllers, `status` and `check` took 0.6 to 1.4 s. A profile of `check` put 31% in the C library, mostly
`malloc`, and 16% in the TOML parser: the parsed document is far larger than its text. Every host paid that at its
start, and peaked at 95 MB to keep 72.

| Tried | Result | Kept |
|---|---|---|
| Cache the loaded plant as one sealed file | `status` 0.08 s, but every reader takes in all 14.6 MB, and peaks at 37 MB | No |
| Seal an outline, and each controller apart. Read only those that are wanted | `status` peaks at 25 MB. A host starts in 0.1 s instead of 0.9 s, and peaks at 45 MB | Yes |
| Parse in pieces cut at `[[controller]]` | An uncached `check` takes 0.36 to 0.43 s against 0.44 to 0.66 s, though it now also writes the cache. Its peak is 72 MB against 97 | Yes |
| Parse four pieces ahead on other threads | 0.36 to 0.52 s, for a third more CPU time | No |

The times in the last two rows are from one quiet spell of an 8-core VM. The same VM was twice as slow later, which leaves an
uncached command little slack. The wrong guess was that threads would halve it.

Three more tries left it where it was, since no part of the profile is large any more. Each is the median of nine uncached
runs of `status` on a busy machine. Turning off `malloc`'s fast bins gave 0.73 s against 0.71 s, and a larger thread cache 0.74 s.
Sealing the cache's blocks on several threads, with no trim of the heap, gave 0.70 s against 0.75 s.

A cache must never be stale, and the text is not all that a load depends on. Paths are made absolute, names are
resolved, and another build may place differently. So the key holds the text's hash, the file's path and the identity
of the executable, and every name is looked up again on a hit. Because only the writing executable reads an entry, the
format can be raw bytes, with no version to maintain. Members are listed by structured bindings, so adding one stops
the build instead of being dropped from the cache.

Pieces cannot change what a description means: any refusal, true or caused by a cut, sends the whole text through the
parser again.

`check --measure` took 49 s on one thread, and 18 s on eight. The mean scan costs that it reports moved by -2% to +12%.
Counting changed bytes only in blocks that differ then cut its CPU time from 44 s to 31 s, with the same counts. Over 90% of what
is left is the programs themselves.

## Separate machines

Hosts and fields ran across machines at the first try. What was missing was the evidence: only `up` and `drill` could
keep a recording, and neither kept the clients' calls, so `verify` could not judge reads and writes.

- **A recorder is its own process**, not a thread of the host. What a killed host left in its rings is then still kept.
- **Faults are placed by the time of day.** Each field has its own monotonic clock, so each event file notes its offset
  to the calendar. That only labels and excuses. No gap is measured across machines.
- **A lost record is not a violation.** With one host's folder missing, the checker reported 14,319 early releases,
  since nobody vouched for holding those scans. Where a recording has holes, they now count as holes.

Short runs flattered the network. Stretch 10 held for 40 s once, and 15 three times out of three, and both then failed.
The failures had no takeover, and the longest gaps were all on one field machine at one moment. A plain UDP probe between
the field machines saw silences of up to 22 ms, one of them at the very time of a run's longest gap. It was not
running during any of the pauses that caused trips, so their cause is inferred.

The one lost controller was the most useful result. The drill cuts a host off in one step. A real partition reached the
machines at slightly different times, and the host that was going away won a claim in between. The couplers' record
shows one frame from it, 44 ms after the last of the old epoch, and then the safe values. Neither copy can know which of
them is about to be cut off, so this stays as a stated limit.

## 300 processes on one machine

A seat that has no owner surveys its peers every 100 ms, however long the period. That is flat for each host, but 36,000
seats on one 8-core VM never got through it: over 1,000 threads were runnable, and no start succeeded. Starting only 32 hosts
at a time did not help. There the drill ran out of 32 GB, and on 32 cores it took 23.4 s against 22.8 s, so that was taken
out again. Keeping the drill's data folders in memory cut the start to 15.6 s.

## Controllers on a core

From 90 controllers of 100 ms on one core, every run was `broken`, with holes and no violation. Each start reports a whole
image of 93 KB, and together they overflowed the lane's 8 MB ring. A ring is now sized for its lane's images.
