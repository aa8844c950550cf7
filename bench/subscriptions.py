#!/usr/bin/python3
"""Drills the reference plant with and without a subscriber to every controller, in turn."""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import time
import tomllib
from collections import Counter
from pathlib import Path

from plant import BUILD, CONTROLLERS, LEGEND, summarise
from watched import quiet_cpus, read_until, running

VPLC = str(BUILD / "vplc")
# No subscriber; curl at one host, which merges the others' samples; or `vplc subscribe`.
VARIANTS = ("none", "http", "command")


def client_for(variant: str, plant: Path, address: str, options: argparse.Namespace) -> list[str]:
    # Each scan rewrites 12 of the 124 entries.
    tags = [f"*.History[{index}]" for index in range(options.tags)]
    if variant == "command":
        return [VPLC, "subscribe", str(plant), *tags, "--json", "--interval", options.interval]
    token = (plant.parent / "keys" / "read.token").read_text(encoding="utf-8").strip()
    return ["curl", "-sN", "--noproxy", "*", "-H", f"Authorization: Bearer {token}",
            "-d", ";".join(tags), f"http://{address}/v1/changes?interval={options.interval}"]


def count(output: Path, seconds: float) -> str:
    qualities: Counter[str] = Counter()
    newest: dict[str, tuple[int, int]] = {}
    backwards = 0
    with output.open("rb") as lines:
        for line in (json.loads(text) for text in lines if text.endswith(b"\n")):
            if not line["changes"]:
                continue
            scan = (line["epoch"], line["cycle"])
            backwards += scan < newest.get(line["controller"], scan)
            newest[line["controller"]] = scan
            qualities.update(change["quality"] for change in line["changes"])
    good = qualities.pop("good", 0)
    return (f"{good / seconds:.0f} good values a second from {len(newest)} controllers,"
            f" others {dict(qualities)}, {backwards} went back,"
            f" {output.stat().st_size / seconds / 1e6:.1f} MB/s")


def measure(variant: str, plant: Path, seed: int, options: argparse.Namespace) -> str:
    description = tomllib.loads(plant.read_text(encoding="utf-8"))
    report, output = plant.with_name("report.json"), plant.with_name("changes.json")
    words = [VPLC, "drill", str(plant), "--duration", f"{options.seconds}s", "--seed", str(seed),
             "--kills", str(options.kills), "--report", str(report)]
    with running(words) as drill, contextlib.ExitStack() as stack:
        cpus = quiet_cpus(drill.pid, len(description["host"]) + len(description["field"]))
        read_until(drill, "Measuring for")
        if variant != "none":
            client = client_for(variant, plant, description["host"][0]["address"], options)
            process = stack.enter_context(subprocess.Popen(
                client, stdout=stack.enter_context(output.open("wb")),
                preexec_fn=lambda: os.sched_setaffinity(0, cpus)))
            stack.callback(process.terminate)
        time.sleep(options.seconds)
        stack.close()
        drill.communicate()
    found = json.loads(report.read_text(encoding="utf-8"))
    # The drill's overhead includes the threads that serve the stream, which no scan waits for.
    lanes = "/".join(f"{each['overhead_kernel_us'] + each['overhead_own_us']:.1f}"
                     for each in found["periods"])
    result = f"{summarise(found)}\n    lanes alone: {lanes} us a scan"
    return result if variant == "none" else f"{result}\n    {count(output, options.seconds)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=LEGEND)
    parser.add_argument("variants", nargs="+", choices=VARIANTS)
    parser.add_argument("--load", type=float, default=1, help="share of the reference load")
    parser.add_argument("--stretch", type=float, default=1, help="factor on every period")
    parser.add_argument("--tags", type=int, default=50, help="of each controller, up to 124")
    parser.add_argument("--interval", default="100ms")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--kills", type=int, default=0, help="`http` ends if its host is killed")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    counts = ",".join(f"{key}={round(each * options.load)}" for key, each in CONTROLLERS.items())
    for seed in range(1, options.runs + 1):
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run([VPLC, "generate", folder, "--controllers", counts, "--seed", str(seed),
                            "--hosts", str(max(4, round(30 * options.load))),
                            "--stretch", str(options.stretch)],
                           stdout=subprocess.DEVNULL, check=True)
            for variant in options.variants:
                result = measure(variant, Path(folder, "plant.toml"), seed, options)
                print(f"{variant} {options.load:g} {seed}: {result}", flush=True)


if __name__ == "__main__":
    main()
