#!/usr/bin/env python3
"""Shows what a spinning lane's CPU did while that lane stood still, in a drill of the given plant.

    bench/lane_stalls.py PLANT [options of `vplc drill`]

A small library notes each time that a lane of the fastest class has not read its socket for 1.2 ms,
or one of the next for 5. A timer samples every CPU, and the kernel says where a lane slept. Where
samples are missing, the CPU did not run or took no interrupts. For comparison, bare loops then spin
on the same CPUs. It needs root, `perf` and a C compiler. The summary comes last.
"""

import bisect
import collections
import multiprocessing
import os
import re
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

VPLC = os.environ.get("VPLC", str(Path(__file__).parents[1] / "build" / "vplc"))
SAMPLE_EVERY = 500e-6
SHORTEST = 1.2e-3
BARE_SECONDS = 10
LISTED = 12
NOTE = struct.Struct("qqqdd")
MOST_NOTES = 1 << 16
SHIM = f"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static struct note {{ long lane, thread, cpu; double began, ended; }}* notes;
__attribute__((constructor)) static void begin(void) {{
  notes = mmap(0, {MOST_NOTES} * sizeof *notes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
               open(getenv("STALLS"), O_RDWR | O_CLOEXEC), 0);
}}
int recvmmsg(int socket, struct mmsghdr* to, unsigned count, int flags, struct timespec* limit) {{
  static __thread double last;
  static __thread char name[16];
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  const double now = time.tv_sec + time.tv_nsec / 1e9;
  if (!*name) prctl(PR_GET_NAME, name);
  const long lane = name[5] - '0';
  if (*name == 'l' && lane < 2 && last && now - last > (lane ? 5e-3 : {SHORTEST})) {{
    const long place = __sync_add_and_fetch(&notes->lane, 1);
    if (place < {MOST_NOTES})
      notes[place] = (struct note){{lane, gettid(), sched_getcpu(), last, now}};
  }}
  last = now;
  return syscall(SYS_recvmmsg, socket, to, count, flags, limit);
}}
"""
HEADING = re.compile(r"\s*(.*?)\s+(-?\d+) \[(\d+)\]\s+([\d.]+):\s+(\S+)")
ENTRIES = re.compile(r"^__x64_sys_|do_signal|page_fault|rcu_core")
PLUMBING = re.compile(r"schedule|perf_|trace|spin_|halt|kvm_wait|irqentry|sysvec|thunk")


class Stall(NamedTuple):
    lane: int
    thread: int
    cpu: int
    began: float
    ended: float


class Sample(NamedTuple):
    at: float
    thread: int
    name: str
    sleeps: bool
    #: The innermost comes first.
    frames: list[str]

    def place(self) -> str:
        return "<".join([name for name in self.frames if not PLUMBING.search(name)][:3])

    def task(self) -> str:
        """The system call or the like that it is in, or else the function."""
        entries = (name for name in self.frames if ENTRIES.search(name))
        return next(entries, self.frames[0] if self.frames else "?")


def record(folder: Path, arguments: list[str]) -> tuple[list[Stall], float]:
    """Also gives for how many seconds it looked."""
    shim, notes = folder / "shim.so", folder / "stalls"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM,
                   text=True, check=True)
    notes.write_bytes(bytes(NOTE.size * MOST_NOTES))
    words = "perf record -q -a -g -k mono --no-buildid -m 1024 -D -1"
    words += f" --control fd:0 -e cpu-clock/period={SAMPLE_EVERY * 1e9:.0f}/ -e sched:sched_switch"
    command = [*words.split(), "--filter", 'prev_comm ~ "lane-[01]" && (prev_state & 3)']
    env = os.environ | {"LD_PRELOAD": str(shim), "STALLS": str(notes)}
    with subprocess.Popen([*command, "-o", folder / "samples"], stdin=subprocess.PIPE, text=True,
                          stderr=subprocess.DEVNULL, bufsize=1) as perf:
        time.sleep(1)
        os.sched_setaffinity(perf.pid, sorted(os.sched_getaffinity(0))[:3])
        with subprocess.Popen([VPLC, "drill", *arguments], stdout=subprocess.PIPE, text=True,
                              env=env) as drill:
            assert drill.stdout is not None
            line = next(line for line in drill.stdout if "Measuring for" in line)
            seconds = float(line.split("Measuring for")[1].split("s")[0]) - 1
            print("enable", file=perf.stdin)
            began = time.monotonic() + 0.5
            time.sleep(seconds + 0.5)
            print("stop", file=perf.stdin)
            print(drill.stdout.read())
    stalls = map(Stall._make, NOTE.iter_unpack(notes.read_bytes()))
    return [each for each in stalls if began < each.began < each.ended < began + seconds], seconds


def samples_by_cpu(data: Path, stalls: list[Stall]) -> dict[int, list[Sample]]:
    spans: list[list[float]] = []
    for stall in sorted(stalls, key=lambda each: each.began):
        if not spans or stall.began > spans[-1][1] + 0.01:
            spans.append([stall.began, stall.ended])
        spans[-1][1] = max(spans[-1][1], stall.ended)
    words = ["perf", "script", "-F", "comm,tid,cpu,time,event,ip,sym", "-i", str(data), "--time",
             " ".join(f"{first:.6f},{last:.6f}" for first, last in spans)]
    samples = collections.defaultdict(list)
    frames: list[str] = []
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as script:
        for line in script.stdout or ():
            if line.startswith("\t"):
                address, name = line.split(maxsplit=1)
                # Only the kernel keeps frame pointers.
                if not frames or address.startswith("ffff"):
                    frames.append(name.strip().removeprefix("vplc::")[:40])
            elif heading := HEADING.match(line):
                name, thread, cpu, at, event = heading.groups()
                frames = []
                samples[int(cpu)].append(
                    Sample(float(at), int(thread), name, event.startswith("sched"), frames))
    return samples


def during(stall: Stall, samples: list[Sample]) -> list[Sample]:
    first, last = (bisect.bisect(samples, (at,)) for at in (stall.began, stall.ended))
    return samples[first:last]


def cause_of(stall: Stall, samples: list[Sample]) -> str:
    """What took most of its time."""
    parts: dict[str, float] = collections.defaultdict(float)
    last = stall.began
    for sample in samples:
        if sample.sleeps:
            if sample.thread == stall.thread:
                return f"sleep in {sample.place()}"
            continue
        # A page that nobody has used is set up with interrupts off, or by the hypervisor.
        is_new = any("get_page_from_freelist" in name for name in sample.frames)
        parts["new memory" if is_new else "no samples"] += max(sample.at - last - SAMPLE_EVERY, 0)
        last = sample.at
        if any("spin_lock_slowpath" in name for name in sample.frames):
            parts[f"lock in {sample.place()}"] += SAMPLE_EVERY
        elif any("page_fault" in name for name in sample.frames):
            parts["page faults"] += SAMPLE_EVERY
        elif sample.name.startswith("lane"):
            parts["itself" if sample.thread == stall.thread else "other lanes"] += SAMPLE_EVERY
        else:
            parts[sample.name.split("/")[0]] += SAMPLE_EVERY
    parts["no samples"] += max(stall.ended - last - SAMPLE_EVERY, 0)
    return max(parts, key=lambda part: parts[part])


def spin(cpu: int) -> list[float]:
    """The lengths of its stalls."""
    os.sched_setaffinity(0, {cpu})
    os.setpriority(os.PRIO_PROCESS, 0, -20)
    time.sleep(0.5)
    lengths = []
    last = time.monotonic()
    end = last + BARE_SECONDS
    while (now := time.monotonic()) < end:
        if now - last > SHORTEST:
            lengths.append(now - last)
        last = now
    return lengths


def tally(lengths: list[float]) -> str:
    return (f"{len(lengths)}, {sum(each > 2e-3 for each in lengths)} over 2 ms,"
            f" longest {1e3 * max(lengths, default=0):.1f}")


def main() -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        stalls, seconds = record(Path(scratch), sys.argv[1:])
        samples = samples_by_cpu(Path(scratch, "samples"), stalls) if stalls else {}
    causes: dict[tuple[int, str], list[float]] = collections.defaultdict(list)
    work: dict[tuple[int, float], str] = {}
    for stall in sorted(stalls, key=lambda each: each.began - each.ended):
        seen = during(stall, samples.get(stall.cpu, []))
        kind = stall.lane, cause_of(stall, seen)
        causes[kind].append(stall.ended - stall.began)
        if kind in ((0, "itself"), (0, "other lanes")):
            work |= {(stall.cpu, each.at): each.task() for each in seen}
        if len(causes[kind]) <= LISTED:
            print(*kind, stall, *(f"+{1e3 * (each.at - stall.began):.1f} {each.name}/{each.thread}"
                                  f" {each.place()};" for each in seen))
    print(f"Stalls in {seconds:.0f} s, by what took most of each:")
    for (lane, cause), lengths in sorted(causes.items()):
        print(f"lane-{lane}, {cause}: {tally(lengths)}")
    tasks = collections.Counter(work.values()).most_common(15)
    print(f"Of {len(work)} samples in the fastest lanes' own work:",
          *(f"{count} {name};" for name, count in tasks))
    cpus = sorted(os.sched_getaffinity(0))[3:]
    with multiprocessing.Pool(len(cpus)) as pool:
        bare = [length for lengths in pool.map(spin, cpus, 1) for length in lengths]
    print(f"Bare loops on {len(cpus)} CPUs for {BARE_SECONDS} s: {tally(bare)}")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main()
