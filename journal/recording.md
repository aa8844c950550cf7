# Keeping a recording

## The problem

At the reference load, `vplc up --record` never kept a whole record. In a run of 19 s on a 32-core VM, the rings
dropped 3.2 million batches, and the first holes came after 11 s. The one reading thread ran for 6.2 s of every 10, and waited for a CPU
for the other 3.9. Only 1.0 s of that was its own code. The rest was the kernel, finding memory for 190 MB a second
of page cache and for buffers that grew as the reader fell behind. 1.3 GB were dirty at the end, for the kernel to
write at a time and on a CPU of its choice. The limit of 2,048 MB would have lasted 11 s.

## Making it smaller

On 100 MB of that recording, in the codecs' own benchmarks:

| Codec | Ratio | Packs, MB/s | Unpacks, MB/s |
|---|---|---|---|
| LZ4 | 5.3 | 1,215 | 7,081 |
| Zstandard, fast 1 | 8.2 | 1,238 | 3,761 |
| Zstandard 1 | 8.8 | 844 | 2,294 |
| The same in blocks of 64 KB | 8.1 | 620 | 1,748 |
| The same in blocks of 16 KB | 6.4 | 547 | 1,394 |

Level 1 was chosen, with a block for each controller and pass. One stream would pack better, but a reader would
then unpack all 600 controllers to get one. Blocks that span passes would be lost with a recorder that is killed, whereas
a ring is freed only once its pass is with the kernel. The real ratio is about 5, since that sample came from a reader
that was behind, whose passes were long. A thread of its own sends each megabyte to the disk, from a CPU that does not spin.

## Runs

Each is `vplc up --record` on the reference plant for 21 s, with the machine otherwise idle.

| Version | Size | Readers' CPUs | Result |
|---|---|---|---|
| One reader, no packing | 3,372 MB | 0.62, all that it could get | Holes |
| Four readers, packing, a pass every 50 ms | 746 MB | 0.94 | Whole |
| A pass every 200 ms | 638 MB | 1.13, half of it in the kernel | Holes, and 4,491 trips |
| A pass every 100 ms, packed straight from the rings | 683 MB | 0.92 | Whole |

The third was meant only to pack better. Each pass was still copied twice, and queued for a judge that had nothing to
do. The likely cause is that a late pass needs larger buffers, which a VM is slow to supply, so the next is later still. That was not
profiled. The copies were removed, and a reader now needs room for one controller's pass.

A full-size drill that recorded, checked and deployed at once still lost events: 300,000 batches, while 30 hosts took up a revision on the
same three CPUs. Running the readers at nice -15 was tried once. It lost 1.4 million, and the drill's own thread made no progress for
12 s, so that was taken back. More spare CPUs were not tried.

## Keeping only windows

Even packed, the reference load fills the default limit in four minutes. With `--windows` a drill keeps only the quarter of a second on either side of a fault,
a miss or a violation, so the size follows the trouble and not the time. It is off because `vplc verify` and `vplc replay` need every scan.

## Reading

`vplc verify` read every batch three times on one thread before it began on all: 24.6 s for the first recording, of which 11 s could be
checked. With those passes on all CPUs, the same file takes 6.3 s. It also fed the checker all of the hosts' events before the first frame. It now
follows the order of the passes where one recorder kept everything, so memory no longer grows with the run.

`vplc trace --controller` took 2.7 s to find its batches, and now reads only the blocks' headers. The trace of the first recording is the same,
byte for byte, from the old and the new program.

## Following a plant that changes

Batches named a host by its index, which a deploy shifts, so any change of hosts was declared a hole. They now carry a hash
of the name. The checker gets one plant with every host and controller that any revision had, and each controller's seats
are all that it ever had. It needs no moment of change, which would differ from host to host anyway.

A controller that comes back counts its batches from 1 again, and its machine starts afresh. That is what a restarted
field looks like, so couplers that are taken up later simply get a new life. One new event says that the field has given a
controller up, which ends its gaps. Other couplers or another period would need a second set of checks, and stay a hole.

## Whom the loss of two hosts excuses

The drill used to excuse every controller that it found lost with a seat on either host, so a takeover that failed
would have passed. Asking the status before the blow is a race, and asking afterwards takes the word of the thing under test. So the checker
decides, from the owner and the holder of the frames. A copy can also move between two frames, or shut its partner
out with a claim and die. Only the hosts' milestones show those, so they can excuse too.

The first version knew one holder at a time. In 2 of 6 drills with six such faults each, it called a rightful loss a violation: the
standby was on its way home, and the copy that was being filled held every scan too, though it could not take over yet.
