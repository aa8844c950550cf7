# Huge pages for the lanes

## The problem

A 2 ms scan with two standbys costs 39 to 48 µs besides its program, and the aim is 0.8 of that. Own code is nearly half of it. [An earlier entry](scan-roofline.md) blamed data and address translation, since a compiler that knew every branch took off only a twentieth.

## The trial

[The patch](huge-pages.patch) has two forms. One collapses each fast lane's heap into huge pages once it has been touched, which was 10 to 18 MB and never refused. The other has glibc ask for huge pages in every heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.

Each run was 8 s of the reference plant with no fault, on a virtual AMD EPYC of 32 cores that ran nothing else. The three forms took turns, three times. The machine became quieter from round to round.

| µs a scan | 2 ms | Its own code | Own code ÷ kernel | 10 ms | 100 ms | Peak, MB |
|---|---|---|---|---|---|---|
| Small pages | 48.2, 40.6, 39.3 | 22.3, 18.8, 18.0 | 0.98, 0.96, 0.95 | 85, 68, 64 | 493, 425, 427 | 143, 157, 142 |
| The lanes' heaps | 45.8, 40.2, 36.8 | 21.1, 18.3, 16.5 | 0.96, 0.94, 0.92 | 74, 66, 60 | 466, 421, 413 | 157, 148, 164 |
| All heaps | 45.1, 41.6, 39.0 | 21.1, 19.1, 17.9 | 0.99, 0.96, 0.95 | 76, 70, 61 | 450, 440, 402 | 161, 150, 160 |

The kernel's time and the program's fell as much as own code did, so most of each difference is the machine. Against the kernel's time, own code gained 2 to 3% with the lanes' heaps, which is about 0.5 µs, and nothing with all heaps.

## The choice

Neither is kept. The gain is 1% of a scan, for about 10 MB and a moment in which the whole process may get huge pages.

**The wrong guess** was that address translation is a large part. A virtual machine gains only where its own host uses huge pages too, and that is not known of this one. So a real server may gain more.

## What a profile leaves

On a busy Intel Xeon, with 20 controllers at 2 ms on three hosts whose lanes slept, the three functions in which a lane asks for a seat's memory ahead were over a fifth of own code. Finding and applying changes was under a tenth. No other function was above 2.5%. So no one local change is likely to take off the 8 µs that the aim needs. That takes fewer datagrams or fewer turns for each scan.
