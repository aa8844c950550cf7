#!/usr/bin/env python3
"""Drills a generated plant with stock devices, and prints where its CPUs go. It needs root.

Each line of the trace has the cores that each kind of thread took, and the TCP connections a second
in the simulated devices' network namespace. On loopback those include the calls of the drill's own
clients. The last lines have the drill's verdict and figures. Words that this script does not know
go to `vplc drill`.
"""

import argparse
import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

VPLC = os.environ.get("VPLC", str(Path(__file__).parents[1] / "build" / "vplc"))
KINDS = ("lane", "device", "cabinet")
Counts = collections.Counter[str]


def children_of(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [int(child) for each in lists for child in each.read_text().split()]


def connections_taken(pid: int) -> int:
    """In its network namespace."""
    names, values = re.findall(r"(?m)^Tcp: (.*)", Path(f"/proc/{pid}/net/snmp").read_text())
    return int(dict(zip(names.split(), values.split()))["PassiveOpens"])


def sample(drill: int) -> dict[int, Counts]:
    """By process, so that one which ends takes nothing away."""
    counts: dict[int, Counts] = collections.defaultdict(collections.Counter)
    for pid in [drill, *children_of(drill)]:
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                kind = (thread / "comm").read_text().partition("-")[0]
                kind = "drill" if pid == drill else kind if kind in KINDS else "other"
                running, _, turns = map(int, (thread / "schedstat").read_text().split())
                counts[pid].update({kind: running, f"{kind} wakes": turns})
            if "cabinet" in counts[pid]:
                counts[pid]["connections"] = connections_taken(pid)
    return counts


def trace(drill: subprocess.Popen[bytes], every: float) -> None:
    began = then = time.monotonic()
    before: dict[int, Counts] = {}
    while True:
        with contextlib.suppress(subprocess.TimeoutExpired):
            drill.wait(every)
            return
        with contextlib.suppress(OSError):
            after, now = sample(drill.pid), time.monotonic()
            spent = sum((after[pid] - before.get(pid, Counts()) for pid in after), Counts())
            rate = collections.defaultdict(float, {key: spent[key] / (now - then) for key in spent})
            cores = ", ".join(f"{kind} {rate[kind] / 1e9:.2f}"
                              for kind in (*KINDS, "other", "drill"))
            print(f"{now - began:5.0f} s: {cores} cores; {rate['device wakes']:.0f} wakes of "
                  f"device threads, {rate['connections']:.0f} connections", flush=True)
            before, then = after, now


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--io", default="enip")
    parser.add_argument("--hosts", type=int, default=10)
    parser.add_argument("--controllers", help="the default is the reference mix, 20 to a host")
    parser.add_argument("--stretch", default="1")
    parser.add_argument("--every", type=float, default=5, help="seconds between lines of the trace")
    parser.add_argument("--keep", type=Path, help="a folder for the plant and its report")
    options, for_drill = parser.parse_known_args()
    count = 20 * options.hosts
    fast, slow = round(count / 3), count // 4
    mix = options.controllers or f"2ms={fast},10ms={count - fast - slow},100ms={slow}"
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        subprocess.run([VPLC, "generate", folder, "--io", options.io, "--hosts", str(options.hosts),
                        "--controllers", mix, "--stretch", options.stretch],
                       check=True, stdout=subprocess.DEVNULL)
        report = folder / "report.json"
        report.unlink(missing_ok=True)
        with subprocess.Popen([VPLC, "drill", folder / "plant.toml", "--report", report,
                               *for_drill]) as drill:
            trace(drill, options.every)
        if report.exists():
            figures = json.loads(report.read_text())
            print({name: round(value, 1) for name, value in figures.items()
                   if "exchange" in name or "connections" in name})
        return drill.returncode


if __name__ == "__main__":
    sys.exit(main())
