# Clients

An API shares a process with 2 ms scans, and must keep answering while hosts freeze. A frozen host's
kernel still accepts connections, so from outside it looks the same as a primary waiting for its disk.

All times are from a 32-core machine busy with other builds, so they are noisy. Its load average is
given with them.

## Finding the primary

| Option | Verdict |
|---|---|
| Ask the seats in turn, with a timeout | Not built. The timeout must outlast a disk write, and each frozen seat costs all of it |
| Ask all seats at once | Not built. Six requests and six copies of a recipe for every write |
| Ask one, and another every 50 ms without dropping the first | Chosen. One request when all is well, and 50 ms for each frozen seat |

Hedging a write is safe only because it has an id. Two things follow from it:

- A host that thaws finds requests that were abandoned long ago, whose ids the controller may have
  forgotten. It now drops a call whose connection has been closed.
- If the id were the client's key alone, a key used again for another value would be confirmed and not
  written. The id that the copies remember is a hash of key, tag and value.

cpp-httplib's client blocks, so hedging and a survey of 300 hosts would need a thread for each
request, inside a host too. libcurl's multi interface does both on one thread, and pins a key.

## The server

Later entries change [how threads and calls are shared](status-and-capacity.md), and [the library](http-server.md).
cpp-httplib 0.11 parses the head and writes the answer. The socket loop and the body reader are ours,
so that size and time are bounded before a token is checked, and so that threads start on demand.
Relayed calls and local calls have separate shares of the threads, which rules out a deadlock between
hosts. A report costs its host 197 µs of CPU: 900 requests to a host with about 40 copies, without TLS,
by its threads' `schedstat`.

The plan was small stacks. That would have been a crash before any token check: the library parses
`Range` with a recursive regular expression, and one such header of 8 KB raised a host's resident
memory from 26.8 to 30.8 MB. Stacks keep their default size, which costs nothing until touched, and a
long `Range` is refused.

## Status within a second

`vplc status --json`, five runs, against one process for each host with the real server and made-up
seats. "Frozen" stops every tenth host.

| Plant | First version (load 7) | Now (load 15) |
|---|---|---|
| 30 hosts | 93 to 163 ms | 92 to 99 ms |
| 30, frozen | 677 to 888 ms | 666 to 690 ms |
| 30, TLS | 218 to 290 ms | 140 to 147 ms |
| 300 hosts and 6,000 controllers | 830 to 1,232 ms | 890 to 2,506 ms |
| 300, frozen | 1,055 to 1,273 ms | 1,004 to 2,853 ms |
| 300, TLS | 1,903 to 2,737 ms, **all shown as down** | 714 to 1,229 ms, all up |

The first version spent its whole timeout on its own handshakes, and then blamed the hosts. The machine's
OpenSSL preferred P-384, whose arithmetic was 39% of the profile. The client now offers X25519, shares
the handshakes between threads, and counts a host as down only after it has really waited for it.

At 300 hosts the second is missed on a busy machine. With no host up and a load of 3 the command took
586 ms, most of it to read 5 MB of TOML. Turning off malloc's fast bins took a run from 1,041 to 837 ms
at a load of 11. Waiting less than 300 ms would meet the second by showing healthy hosts as down. The
real cure is a cache of names, addresses and seats, which is not built.

## Resuming

A faulted controller gets a patch of only the bytes that a warm restart changes. Writing the whole
image back would undo a write that was confirmed between the read and the patch.

The first version restarted on any seat that said `lost`. A spare that has seen a run says `vacant`
even when both copies are dead, so it would have refused just when needed. But letting any vacant seat
restart would let a hedged call depose a running controller from behind a partition. So the caller
first surveys the plant, and asks for a restart only if it sees no running copy.

A seat's published status is up to 10 ms old. In repeated runs of the tests, a read straight after a
successful `resume` was told that the controller was lost. `resume` now returns once the status shows
it, and `stop` and `start` pass an empty read through the controller before they believe its state.

## Fuzzing

Under ASan and UBSan, `fuzz_api_answer` found at once that the JSON library casts a number such as
1e27 to an integer unchecked. Answers with such numbers are now refused. After that, 150 s each found
nothing in 1,034,143 answers and 290,777 requests. The HTTP library is the system's and is not
instrumented, so the fuzzer gets no guidance inside it.

## Retries and the ring of ids

The count of writes does two jobs: it picks the slot of the next id, and any change of it makes every copy save at
once. A retry needs the second, and so moved the first: 478 retries and two changes pushed an id out, and its write
applied twice. A second counter would have put a copy of 0.3.0 at another slot. So a write with no effect now adds 480,
a whole turn of the ring, which both versions read alike.

A retry's reply named the retry's own scan. The cycles of 480 writes need 3,840 bytes, and the ledger had 32 to spare.
Packing a cycle into each id would have made 0.3.0 miss retries just after a takeover in an upgrade. So each copy notes
for itself in which scan a slot changed, which covers a retry at the same primary or at the standby that took over. A copy
that was filled later does not know, and its reply names no cycle.
