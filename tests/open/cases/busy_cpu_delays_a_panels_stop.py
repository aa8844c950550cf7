"""Three hosts share one CPU with 24 busy programs. Panels stop nine lines, one by one.

Scans go on, so each stop by Modbus must be confirmed within a second. The control has
no busy programs.
"""

import math
import os
import socket
import struct
import subprocess
import time

from narrow_plant import CONTROL, Plant, now, verdict

PROGRAM = """PROGRAM Line
VAR Motor AT %QX0.0 : BOOL; Run : BOOL := TRUE; END_VAR
    Motor := Run;
END_PROGRAM
"""
EXPOSED = "".join(
    f'[[expose]]\ntag = "c{i + 1}.Run"\ncoil = {i}\nwritable = true\nstop_value = false\n'
    for i in range(9)
)


def seconds_to_stop(address, coil):
    began = now()
    request = struct.pack(">HHHBBHH", 1, 0, 6, 1, 5, coil, 0)
    try:
        with socket.create_connection((address, 502), timeout=5) as panel:
            panel.sendall(request)
            is_confirmed = panel.recv(64) == request
    except OSError:
        is_confirmed = False
    return now() - began if is_confirmed else math.inf


pinned = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
head = "[modbus_server]\n" + EXPOSED
with Plant(3, head, files={"line.st": PROGRAM}).add("100ms", 30) as p:
    p.wrap = dict.fromkeys(p.hosts, pinned)
    p.up()
    for i in range(0 if CONTROL else 24):
        busy = [*pinned, "sh", "-c", "ulimit -t 60; while :; do :; done"]
        p.procs[f"busy{i}"] = subprocess.Popen(busy)
    time.sleep(3)
    times = [seconds_to_stop(p.ip(p.hosts[coil % 3]), coil) for coil in range(9)]
verdict(max(times) > 1, "each stop confirmed within 1 s", f"up to {max(times):.1f} s")
