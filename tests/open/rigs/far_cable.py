"""Puts a delay into the cabinet's cable. Run as a program, it is the relay between two taps."""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import time


def delay(p, ms):
    """So many milliseconds each way."""
    relay = subprocess.Popen([sys.executable, __file__, str(ms)], stdout=subprocess.PIPE)
    p.procs["relay"] = relay
    relay.stdout.readline()
    subprocess.run(
        ["ip", "-batch", "-"],
        text=True,
        check=True,
        input="\n".join(
            (
                "link add far up type bridge mcast_snooping 0",
                "link set io-cab master far",
                "link set tap-far master far up",
                "link set tap-near master io up",
            )
        ),
    )


if __name__ == "__main__":
    ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in "ab"]
    for end, name in zip(ends, (b"tap-far", b"tap-near")):
        fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", name, 0x1002))  # TUNSETIFF, as a tap.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(20))
    print(flush=True)
    queue = collections.deque()
    while True:
        wait = max(0, queue[0][0] - time.monotonic()) if queue else None
        for end in select.select(ends, [], [], wait)[0]:
            due = time.monotonic() + float(sys.argv[1]) / 1000
            queue.append((due, sum(ends) - end, os.read(end, 2000)))
        while queue and queue[0][0] <= time.monotonic():
            try:
                os.write(*queue.popleft()[1:])
            except OSError:
                pass
