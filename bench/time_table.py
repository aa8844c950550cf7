#!/usr/bin/env python3
"""Shows where the time of the main job goes: a start, the scans, and takeovers under kills.

Each row gives a phase's median, its 90th and 99th percentile, and its last. The phases are timed at
each controller's first coupler. The shares of CPU are the lanes' own accounts, from the drill.
"""

import argparse
import collections
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

VPLC = os.environ.get("VPLC", str(Path(__file__).parents[1] / "build" / "vplc"))
NEAR = 0.4  # Seconds, which cover the drill's delay in a kill and a takeover at 100 ms.


class Output(NamedTuple):
    at: float
    cycle: int
    host: str
    degraded: bool
    age: float


def outputs_of(recording: Path) -> dict[str, list[Output]]:
    """What each controller's first coupler applied, with times in seconds."""
    pipe = ["bash", "-o", "pipefail", "-c", '"$0" trace "$1" | grep -F ,head,applied,']
    outputs = collections.defaultdict(list)
    with subprocess.Popen([*pipe, VPLC, recording], stdout=subprocess.PIPE, text=True) as trace:
        for line in trace.stdout or ():
            at, controller, _, _, _, cycle, host, _, degraded, sampled, _ = line.split(",")
            age = (int(at) - int(sampled or at)) / 1e9
            output = Output(int(at) / 1e9, int(cycle), host, degraded == "1", age)
            outputs[controller].append(output)
    if trace.returncode:
        raise SystemExit(f"{recording} has no outputs of a generated plant")
    return outputs


def row(name: str, values: Iterable[float], digits: int = 2) -> None:
    ordered = sorted(values)
    if ordered:
        marks = [ordered[int(share * (len(ordered) - 1))] for share in (0.5, 0.9, 0.99, 1)]
        print(f"{name:34}", *(f"{mark:7.{digits}f}" for mark in marks), f"{len(ordered):8}")


def start(plant: Path, recording: Path) -> None:
    """From the command to the moment at which the last controller of a host has got so far."""
    began = time.monotonic()
    words = [VPLC, "up", str(plant), "--record", str(recording)]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL) as up:
        while up.poll() is None and not all_protected(plant):
            time.sleep(1)
        up.send_signal(signal.SIGINT)
    outputs = outputs_of(recording).values()
    for name, unprotected_counts in (("first output", True), ("protected", False)):
        hosts: dict[str, float] = collections.defaultdict(float)
        for applied in outputs:
            first = next(o for o in applied if unprotected_counts or not o.degraded)
            hosts[first.host] = max(hosts[first.host], first.at - began)
        row(f"Start, {name}, s", hosts.values())


def all_protected(plant: Path) -> bool:
    status = subprocess.run([VPLC, "status", plant, "--json"], capture_output=True, text=True)
    states = {each["state"] for each in json.loads(status.stdout or "{}").get("controllers", [])}
    return states == {"protected"}


def origin_of(report: dict[str, Any], outputs: dict[str, list[Output]]) -> float:
    """The recording's time at which the report's begins: that at which the kills move the most."""
    votes = collections.Counter(
        round(before.at - kill["time_ms"] / 1000, 1)
        for applied in outputs.values() for before, after in itertools.pairwise(applied)
        if before.host != after.host and after.at - before.at < NEAR
        for kill in report["kills"] if kill["host"] == before.host)
    return votes.most_common(1)[0][0]


def gaps_at_deaths(applied: list[Output], deaths: list[tuple[str, float]]) -> Iterator[float]:
    """The gaps in which a controller left a host that had just been killed."""
    for before, after in itertools.pairwise(applied):
        if before.host != after.host and any(
            host == before.host and abs(before.at - at) < NEAR and abs(after.at - at) < NEAR
            for host, at in deaths
        ):
            yield after.at - before.at


def histogram_mark(counts: list[int], share: float) -> float:
    """The upper end of the tenth of a period in which that share of all gaps is reached."""
    totals = list(itertools.accumulate(counts))
    return (next(i for i, total in enumerate(totals) if total >= share * totals[-1]) + 1) / 10


def shares(report: dict[str, Any]) -> None:
    parts = {"program": "program_us", "own code": "overhead_own_us", "kernel": "overhead_kernel_us",
             "background": "overhead_background_us", "polling": "waiting_us"}
    cores = {name: sum(period[key] * period["controllers"] / period["period_ms"] / 1000
                       for period in report["periods"]) for name, key in parts.items()}
    print("Cores:", ", ".join(f"{name} {count:.1f}" for name, count in cores.items()))
    for period in report["periods"]:
        marks = [histogram_mark(period["gap_histogram"], share) for share in (0.99, 0.9999)]
        print(f"{period['period_ms']:g} ms: 99% of gaps under {marks[0]}, 99.99% under {marks[1]},",
              f"longest {period['gap_max_periods']:.2f}, trips {period['safe_trips']},",
              f"avoidable {period.get('avoidable_misses')}, overhead {period['overhead_us']} us")
    print(f"{report['verdict']}: {len(report['machine_stops'])} machine stops,",
          f"{report['unprovoked_takeovers']} unprovoked takeovers, all standbys back in",
          f"{report['full_standbys_ms_max']:.0f} ms, {report['host_peak_resident_mb']:.0f} MB")


def table(report: dict[str, Any], outputs: dict[str, list[Output]],
          periods: dict[str, float]) -> None:
    origin = origin_of(report, outputs)
    deaths = [(kill["host"], origin + kill["time_ms"] / 1000) for kill in report["kills"]]
    for period in sorted(set(periods.values())):
        chosen = [applied for name, applied in outputs.items() if periods[name] == period]
        label = f"{period * 1000:g} ms, periods"
        row(f"Takeover gap, {label}",
            (gap / period for applied in chosen for gap in gaps_at_deaths(applied, deaths)))
        row(f"Input age, {label}", (each.age / period for applied in chosen for each in applied))
    shares(report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", default="120s")
    parser.add_argument("--kills", default="20")
    parser.add_argument("--seed", default=str(time.time_ns() % 100000))
    parser.add_argument("generate", nargs="*", help="options for `vplc generate`, after --")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        plant, file = folder / "p" / "plant.toml", folder / "report.json"
        quietly: dict[str, Any] = {"stdout": subprocess.DEVNULL}
        subprocess.run([VPLC, "generate", plant.parent, *options.generate], check=True, **quietly)
        periods = {each["name"]: float(each["period"].removesuffix("ms")) / 1000
                   for each in tomllib.loads(plant.read_text())["controller"]}
        words = ["--duration", options.duration, "--kills", options.kills, "--seed", options.seed]
        words += ["--report", file, "--record", folder / "drill", "--windows"]
        subprocess.run([VPLC, "drill", plant, *words], **quietly)
        report, outputs = json.loads(file.read_text()), outputs_of(folder / "drill")
        print(f"{'Seed ' + options.seed:34}", *(f"{h:>7}" for h in ("half", "90%", "99%", "last")))
        start(plant, folder / "start")
        table(report, outputs, periods)


if __name__ == "__main__":
    main()
