#!/usr/bin/python3
"""Measures the targets for timing and cost, for one build or several in turn, and prints a line for
each run. All builds meet the same seeded disturbances. It needs root, and 32 idle CPUs.

Lengths are in periods of 2 ms.
  kills      One silent kill for each 6 s. The target is for 120 s
  noise      Every 100 ms, two CPUs are each taken away for 0.15 to 3, at most 3 apart
  hiccups    Every 600 ms, all CPUs are taken away three times within 5, for 0.5 each
  pause      Every 600 ms, all CPUs are taken away for 2
  brownout   Every 400 ms, all hosts work at half speed for 15
  brownout-3 The same, at a third
  stalls     Every 100 ms, one host is stopped for 0.5 to 10
  overlap    Every 6 s, one host is stopped for 1 to 25, and a partner of it is killed meanwhile
  restart    All hosts are restarted in turn
  storm      Ten times the periods on five CPUs, and all hosts are stopped for a second
  busy       For half of the run, each CPU is taken away for 30% of the time, 0.15 to 1.5 at once
  busy-alone The same, with no standbys
  calm, crowded   No disturbance, with the reference load and with 1.5 times as much
  quarter, half   So much of the load, with one coupler to an address
  1ms        12 hosts, with 60 controllers at 1 ms and 160 slower ones. One kill for each 4 s
  500us      3 hosts with cores of their own, and 6 controllers at 500 us. The same kills
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from plant import BUILD, CONTROLLERS

PERIOD = 0.002
HOSTS = [f"host{number:02}" for number in range(1, 31)]
LOADS = {"crowded": 1.5, "quarter": 0.25, "half": 0.5}
# When all CPUs stop, and for how long.
STOPS = {"hiccups": [(0, 0.5), (1.25, 0.5), (4, 0.5)], "pause": [(0.0, 2.0)]}
FAST = {
    "1ms": ["--hosts=12", "--controllers=1ms=60,10ms=100,100ms=60"],
    "500us": ["--hosts=3", "--controllers=500us=6"],
}
SLOWDOWNS = {"brownout": 2, "brownout-3": 3}
ROWS = ["kills", "noise", *STOPS, *SLOWDOWNS, "stalls", "overlap", "restart"]
BUSY = ("busy", "busy-alone")
ROWS += ["storm", *BUSY, "calm", *LOADS, *FAST]
BUSY_SHARE = 0.3
BUSY_FROM_SECOND = 2
STORM_CPUS = 5
OVERHEADS = ("kernel", "own", "background")
ABOVE_THE_PLANT = os.sched_param(90)
# For each CPU, in seconds: when it is taken, and for how long.
Thefts = dict[int, list[tuple[float, float]]]


def partners(vplc: str, plant: Path) -> list[list[str]]:
    """The hosts of each 2 ms controller's primary and first standby."""
    with subprocess.Popen([vplc, "up", plant], stdout=subprocess.PIPE, text=True) as running:
        any("Running after" in line for line in running.stdout or ())
        time.sleep(2)
        status = subprocess.run([vplc, "status", plant, "--json"], capture_output=True, check=False)
        running.send_signal(signal.SIGINT)
        running.communicate()
    fastest = [each for each in json.loads(status.stdout)["controllers"] if each["period_ms"] == 2]
    return sorted(sorted((each["primary"], each["standby"])) for each in fastest if each["standby"])


class Script:
    """What one run is put through."""

    def __init__(self, row: str, seed: int, seconds: int, pairs: list[list[str]]) -> None:
        self.draw, self.seconds = random.Random(seed), seconds
        self.options = {"kills": [f"--kills={seconds // 6}"], "restart": ["--rolling-restart"]}.get(
            row, []
        )
        if row in FAST:
            self.options = [f"--kills={seconds // 4}"]
        self.thefts: Thefts = defaultdict(list)
        cpus = sorted(os.sched_getaffinity(0))
        if row == "noise":
            for at in self.moments(0.1):
                for cpu in self.draw.sample(cpus, 2):
                    apart = self.draw.uniform(0, 3 * PERIOD)
                    self.thefts[cpu].append((at + apart, self.length(0.15, 3)))
        elif row in STOPS:
            for at in self.moments(0.6):
                for cpu in cpus:
                    self.thefts[cpu] += [(at + a * PERIOD, b * PERIOD) for a, b in STOPS[row]]
        elif row in SLOWDOWNS:
            for at in self.moments(0.4):
                self.fault(at, f"slow:all:{SLOWDOWNS[row]}x", 15 * PERIOD)
        elif row == "stalls":
            for at in self.moments(0.1):
                self.fault(at, f"freeze:{self.draw.choice(HOSTS)}", self.length(0.5, 10))
        elif row == "overlap":
            for at in self.moments(6):
                stopped, killed = self.draw.sample(self.draw.choice(pairs), 2)
                length = self.length(1, 25)
                self.fault(at, f"freeze:{stopped}", length)
                self.fault(at + self.draw.uniform(0, length), f"kill:{killed}", 1)
        elif row == "storm":
            for host in HOSTS:
                self.fault(3, f"freeze:{host}", 1)
        elif row in BUSY:
            for cpu in cpus:
                self.thefts[cpu] = self.bursts(0.15 * PERIOD, 1.5 * PERIOD)

    def bursts(self, shortest: float, longest: float) -> list[tuple[float, float]]:
        mean_rest = (shortest + longest) / 2 * (1 - BUSY_SHARE) / BUSY_SHARE
        at, bursts = float(BUSY_FROM_SECOND), []
        while at < BUSY_FROM_SECOND + self.seconds / 2:
            bursts.append((at, self.draw.uniform(shortest, longest)))
            at += bursts[-1][1] + self.draw.expovariate(1 / mean_rest)
        return bursts

    def moments(self, step: float) -> list[float]:
        count = int((self.seconds - 2) / step)
        return [1 + step * (index + self.draw.random() / 2) for index in range(count)]

    def length(self, shortest: float, longest: float) -> float:
        return float(PERIOD * shortest * (longest / shortest) ** self.draw.random())

    def fault(self, at: float, what: str, length: float) -> None:
        self.options.append(f"--fault={at * 1e6:.0f}us:{what}:{length * 1e6:.0f}us")


def steal(
    cpu: int, times: list[tuple[float, float]], starts: "multiprocessing.SimpleQueue[float]"
) -> None:
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, ABOVE_THE_PLANT)
    start = starts.get()
    for at, length in times:
        time.sleep(max(start + at - time.monotonic(), 0))
        while time.monotonic() - start < at + length:
            pass
    # To exit would take the CPU once more.
    signal.pause()


def drill(command: list[str], thefts: Thefts) -> str:
    """Returns its last line."""
    starts: "multiprocessing.SimpleQueue[float]" = multiprocessing.SimpleQueue()
    thieves = [
        multiprocessing.Process(target=steal, args=(cpu, times, starts), daemon=True)
        for cpu, times in thefts.items()
    ]
    for thief in thieves:
        thief.start()
    line = ""
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as running:
        for line in running.stdout or ():
            now = time.monotonic()
            for _ in thieves if "Measuring for" in line else ():
                starts.put(now)
    for thief in thieves:
        if not thief.is_alive():
            raise SystemExit("cannot take a CPU away: run this as root")
        thief.terminate()
    return line.strip()


def unrest(report: dict[str, Any]) -> str:
    """The episodes of misses before the faults, and when the last one after them ended."""
    began = min(fault["from_s"] for fault in report["faults"] if fault["kind"] == "freeze")
    ended = max(fault["until_s"] for fault in report["faults"])
    ends = [
        episode["at_s"] + episode["ms"] / 1000
        for period in report["periods"]
        for episode in period["episodes"]
    ]
    busy = (report["host_cpu_seconds"] + report["field_cpu_seconds"]) / report["seconds_measured"]
    return (
        f", {busy:.1f} CPUs busy, {sum(end < began for end in ends)} episodes before,"
        f" calm after {max(ends, default=ended) - ended:.2f} s"
    )


def aftermath(report: dict[str, Any], seconds: int) -> str:
    """For each period, the longest gap from a second after the last burst."""
    began = next(fault["until_s"] for fault in report["faults"] if fault["kind"] == "start-up")
    first = round(10 * (began + BUSY_FROM_SECOND + seconds / 2 + 1))
    gaps = (max(period["timeline"][first:], default=0) for period in report["periods"])
    return ", afterwards " + "/".join(f"{gap:.2f}" for gap in gaps)


def summarise(report: dict[str, Any]) -> str:
    fastest = report["periods"][0]
    gaps = "/".join(f"{period['gap_max_periods']:.2f}" for period in report["periods"])
    episodes = [episode["gap_max_periods"] for episode in fastest["episodes"]]
    parts = "+".join(f"{fastest[f'overhead_{key}_us']:.0f}" for key in OVERHEADS)
    wrong = report["wrong_outputs"] + report["order_violations"] + report["lost_counts"]
    misses, in_stops = (
        sum(period[key] for period in report["periods"])
        for key in ("misses", "misses_in_machine_stops")
    )
    # A longest gap is one sample. How many tenths of a second had one over 1.5 varies far less.
    tenths = "/".join(str(sum(gap > 1.5 for gap in each["timeline"])) for each in report["periods"])
    return (
        f"{report['verdict']}, gaps {gaps} ({tenths} over 1.5),"
        f" {report['safe_trips']} trips, {wrong} wrong,"
        f" {report['unprovoked_takeovers']} unprovoked,"
        f" {len(episodes)} episodes, median {statistics.median(episodes or [0]):.2f},"
        f" {1e6 * report['degraded_scans'] / max(report['scans'], 1):.1f} ppm degraded,"
        f" {in_stops} of {misses} misses in {len(report['machine_stops'])} stops,"
        f" {fastest['overhead_us']:.1f} us ({parts}), {report['host_peak_resident_mb']:.0f} MB"
    )


def seconds_stolen() -> float:
    """By the hypervisor, from all CPUs together."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure(vplc: str, row: str, seed: int, seconds: int) -> str:
    load = LOADS.get(row, 1)
    counts = ",".join(f"{period}={round(count * load)}" for period, count in CONTROLLERS.items())
    shape = [f"--controllers={counts}", f"--seed={seed}", f"--segment={1 if load < 1 else 16}"]
    shape += ["--standbys=0"] if row == "busy-alone" else []
    if row in FAST:
        shape = [*FAST[row], f"--seed={seed}"]
    command = [vplc]
    if row == "storm":
        shape.append("--stretch=10")
        cpus = sorted(os.sched_getaffinity(0))[:STORM_CPUS]
        command = ["taskset", "-c", ",".join(map(str, cpus)), vplc]
    with tempfile.TemporaryDirectory() as folder:
        plant, file = Path(folder, "plant.toml"), Path(folder, "report.json")
        subprocess.run([vplc, "generate", folder, *shape], stdout=subprocess.DEVNULL, check=True)
        script = Script(row, seed, seconds, partners(vplc, plant) if row == "overlap" else [])
        command += ["drill", str(plant), f"--duration={seconds}s", f"--seed={seed}"]
        stolen = seconds_stolen()
        last_line = drill([*command, f"--report={file}", *script.options], script.thefts)
        result = last_line
        if file.exists() and file.read_text():
            report = json.loads(file.read_text())
            result = summarise(report) + (unrest(report) if row == "storm" else "")
            if row in BUSY:
                result += aftermath(report, seconds)
            if row == "kills":
                result += f", {report['kills_that_count']:.0f} kills count"
        return f"{result}, {seconds_stolen() - stolen:.1f} s stolen"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rows", nargs="+", choices=ROWS, metavar="ROW")
    parser.add_argument("--vplc", action="append", help="a build; may be repeated")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the first")
    parser.add_argument("--seconds", type=int, help="default: 120 for kills, and otherwise 12")
    options = parser.parse_args()
    for seed in range(options.seed, options.seed + options.runs):
        for row in options.rows:
            seconds = options.seconds or (120 if row == "kills" else 12)
            for vplc in options.vplc or [str(BUILD / "vplc")]:
                print(f"{row} {seed} {vplc}: {measure(vplc, row, seed, seconds)}", flush=True)


if __name__ == "__main__":
    main()
