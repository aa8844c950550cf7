"""Notices stalls of the machine, which trip devices and move controllers as a bug would.

Run as a program, it is the watcher: it ends once any of its CPUs has kept it waiting for too long.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time

STALLED = 3


class Stalls:
    """Watches from now on for a stall of half a `period`, which is in seconds."""

    def __init__(self, plant, period):
        self.watcher = subprocess.Popen([sys.executable, __file__, str(period / 2)])
        plant.procs["stalls"] = self.watcher

    def verdict(self, bad, expected, got):
        has_stalled = self.watcher.poll() == STALLED
        print("expected %s; got %s%s" % (expected, got, ", beside a stall" * has_stalled))
        sys.exit(0 if not bad else STALLED if has_stalled else 1)


def watch(cpu, longest):
    os.sched_setaffinity(0, {cpu})
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    last = time.monotonic()
    while (now := time.monotonic()) - last < longest:
        last = now
        time.sleep(longest / 4)
    os._exit(STALLED)


if __name__ == "__main__":
    for each in os.sched_getaffinity(0):
        threading.Thread(target=watch, args=(each, float(sys.argv[1]))).start()
