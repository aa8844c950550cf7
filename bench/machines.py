#!/usr/bin/env python3
"""Shows where the time goes in a drill on several machines (docs/machines.md).

Run `sample FILE` on each machine while its part runs, and then move FILE into that machine's
record as samples.jsonl. `phases FOLDER...` takes all records, as `vplc verify` does.
"""

import argparse
import collections
import contextlib
import datetime
import json
import os
import re
import statistics
import subprocess
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

VPLC = os.environ.get("VPLC", str(Path(__file__).parents[1] / "build" / "vplc"))
CPU_COLUMNS = ("user", "nice", "kernel", "idle", "disk wait", "irq", "softirq", "stolen")
OWNER = re.compile(
    r'time=(\S+) host="(\S+)" event=role controller="(\S+)" role=owner (?:.*state=(\w+))(.*)'
)


def plant_threads() -> Iterator[tuple[Path, str]]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            if "vplc" in words[0] and words[1] in ("host", "field", "drill"):
                for thread in (process / "task").iterdir():
                    name = (thread / "comm").read_text().strip().rstrip("-0123456789")
                    yield thread, f"host's {name}" if words[1] == "host" else words[1]


def sample(file: Path) -> None:
    """Once a second, running totals of seconds."""
    totals: dict[str, float] = collections.defaultdict(float)
    last: dict[Path, list[int]] = {}
    while True:
        for thread, name in plant_threads():
            with contextlib.suppress(OSError):
                now = [int(word) for word in (thread / "schedstat").read_text().split()]
                before, last[thread] = last.get(thread, [0, 0]), now
                totals[f"{name} runs"] += (now[0] - before[0]) / 1e9
                totals[f"{name} waits for a CPU"] += (now[1] - before[1]) / 1e9
        for name, ticks in zip(CPU_COLUMNS, Path("/proc/stat").read_text().split()[1:]):
            totals[f"machine: {name}"] = int(ticks) / os.sysconf("SC_CLK_TCK")
        disks = [int(each.read_text().split()[9]) for each in Path("/sys/block").glob("*/stat")]
        totals["machine: disks busy"] = sum(disks) / 1000
        with file.open("a") as out:
            print(json.dumps({"time": time.time(), **totals}), file=out)
        time.sleep(1)


def lines_of(file: Path) -> list[Any]:
    return [json.loads(line) for line in file.read_text().splitlines() if line.endswith("}")]


class Part:
    """One machine's record. Times are seconds from the agreed one."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.log = folder, lines_of(folder / "drill.jsonl")
        self.hosts, self.fields = self.log[0]["hosts"], self.log[0]["fields"]
        ticks = self.events("tick")
        tick = ticks[len(ticks) // 2]
        self.calendar = (tick["calendar_ns"] - tick["time_ns"]) / 1e9
        self.monotonic = (tick["monotonic_ns"] - tick["time_ns"]) / 1e9

    def events(self, kind: str) -> list[Any]:
        return [each for each in self.log if each["event"] == kind]

    def time_of(self, text: str) -> float:
        return datetime.datetime.fromisoformat(text).timestamp() - self.calendar

    def text(self) -> str:
        files = (file for host in self.hosts for file in self.folder.glob(f"logs*/host-{host}.log"))
        return "".join(file.read_text() for file in sorted(files))

    def usage(self, begin: float, end: float) -> dict[str, float]:
        """Milliseconds a second."""
        samples = lines_of(self.folder / "samples.jsonl")
        first, last = (
            min(samples, key=lambda each: abs(each["time"] - self.calendar - moment))
            for moment in (begin, end)
        )
        seconds = max(last.pop("time") - first["time"], 1e-9) if last is not first else 1
        return {name: 1000 * (now - first.get(name, 0)) / seconds for name, now in last.items()}


class Output(NamedTuple):
    time: float
    host: str
    input_age: float


def outputs_of(part: Part) -> dict[str, list[Output]]:
    """Those at each controller's first coupler."""
    outputs = collections.defaultdict(list)
    first: dict[str, str] = {}
    with subprocess.Popen([VPLC, "trace", part.folder], stdout=subprocess.PIPE, text=True) as trace:
        for line in trace.stdout or ():
            at, controller, coupler, rest = line.split(",", 3)
            if first.setdefault(controller, coupler) == coupler and rest.startswith("applied"):
                _, _, _, host, _, _, sampled, _ = rest.split(",")
                age = (int(at) - int(sampled or at)) / 1e9
                outputs[controller].append(Output(int(at) / 1e9 - part.monotonic, host, age))
    return outputs


def show(name: str, results: Iterable[tuple[float, str]]) -> None:
    """Takes seconds, each with whose they are."""
    if ranked := sorted(results):
        times = "".join(f"{1000 * ranked[int(share * len(ranked))][0]:9.1f}"
                        for share in (0.5, 0.9, 0.99))
        last = "; ".join(whose for _, whose in ranked[:-4:-1])
        print(f"{name:44}{len(ranked):7}{times}{1000 * ranked[-1][0]:9.1f}  {last}")


def show_usage(title: str, parts: list[Part], begin: float, end: float) -> None:
    print(f"\n{title}, ms a second: the median machine, 90%, the most")
    usages = [(part.usage(begin, end), (part.hosts + part.fields)[0]) for part in parts]
    for name in sorted({name for usage, _ in usages for name in usage}):
        ranked = sorted((usage.get(name, 0), whose) for usage, whose in usages)
        if ranked[-1][0] >= 1:
            print(f"  {name:40}{ranked[len(ranked) // 2][0]:8.1f}"
                  f"{ranked[len(ranked) * 9 // 10][0]:8.1f}{ranked[-1][0]:8.1f}  {ranked[-1][1]}")


def phases(folders: list[Path]) -> None:
    parts = [Part(folder) for folder in folders]
    servers, fields = ([part for part in parts if part.hosts], [p for p in parts if p.fields])
    outputs: dict[str, list[Output]] = {}
    with ProcessPoolExecutor() as pool:
        for each in pool.map(outputs_of, fields):
            outputs.update(each)
    period = {
        name: round(1000 * statistics.median(b.time - a.time for a, b in zip(run, run[1:])))
        for name, run in outputs.items() if len(run) > 1
    }
    periods = sorted(each for each, count in collections.Counter(period.values()).items()
                     if count > len(period) / 10)
    period = {name: min(periods, key=lambda each: abs(each - own)) for name, own in period.items()}
    whole = collections.defaultdict(list)
    for part in servers:
        for at, host, controller, state, rest in OWNER.findall(part.text()):
            if state == "protected" and "second_partner" in rest:
                whole[controller].append((part.time_of(at), host))
    kills = sorted({(fault["from_ns"] / 1e9, host) for part in servers
                    for fault in part.events("fault") if fault["kind"] in ("kill", "rack")
                    for host in fault["hosts"]})

    print(f"{'Milliseconds':44}{'COUNT':>7}{'HALF':>9}{'90%':>9}{'99%':>9}{'LAST':>9}  THE LAST")
    starts = [(part.time_of(at), host) for part in servers
              for at, host in re.findall(r'time=(\S+) host="(\S+)" event=started', part.text())]
    began = min(starts)[0]
    show("start: a host runs", ((at - began, host) for at, host in starts if at < 0))
    ready = {host: at - began for at, host in sorted(min(times) for times in whole.values())}
    show("start: its primaries have all standbys", ((at, host) for host, at in ready.items()))
    for milliseconds in periods:
        own = {name: outputs[name] for name in period if period[name] == milliseconds}
        taken: dict[str, float] = {}
        mended: dict[str, float] = {}
        gaps = []
        for name, run in own.items():
            for before, after in zip(run, run[1:]):
                for at, host in kills if before.host != after.host else ():
                    if before.host == host and before.time - milliseconds / 1000 < at < after.time:
                        whose = f"{after.host} at {at:.1f} s"
                        gaps.append((after.time - before.time, f"{name} on {whose}"))
                        taken[whose] = max(taken.get(whose, 0), after.time - at)
                        again = min((each for each, _ in whole[name] if each > at), default=at)
                        mended[whose] = max(mended.get(whose, 0), again - at)
        print(f"At {milliseconds} ms")
        show("  takeover: a host drives all that it took", zip(taken.values(), taken))
        show("  takeover: a controller's gap", gaps)
        show("  re-protection: they have all standbys", zip(mended.values(), mended))
        pairs = [(name, a, b) for name, run in own.items()
                 for a, b in zip(run, run[1:]) if a.time > 0]
        show("  a scan: from sample to output",
             ((b.input_age, f"{name} on {b.host} at {b.time:.1f} s") for name, _, b in pairs))
        show("  a scan: gap", ((b.time - a.time, f"{name} on {b.host} at {b.time:.1f} s")
                               for name, a, b in pairs))
    for kind in ("silence", "path", "stall"):
        show(f"probes: {kind}", (
            ((each["until_ns"] - each["from_ns"]) / 1e9,
             f"{(part.hosts + part.fields + ['desk'])[0]} at {each['from_ns'] / 1e9:.1f} s")
            for part in parts for each in part.events(kind)))
    duration = parts[0].log[0]["duration_ns"] / 1e9
    show_usage("Hosts in the start", servers, began - 0.5, began + max(ready.values()))
    show_usage("Hosts while measuring", servers, 0, duration)
    show_usage("Fields while measuring", fields, 0, duration)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("sample", "phases"))
    parser.add_argument("paths", type=Path, nargs="+")
    options = parser.parse_args()
    sample(options.paths[0]) if options.command == "sample" else phases(options.paths)


if __name__ == "__main__":
    main()
