#!/usr/bin/env python3
"""How many reference controllers a host's cores hold. It needs eight idle CPUs.

    bench/per_core.py PERIOD HOSTS CORES PRIMARIES_PER_CORE...

HOSTS is 2 for a pair that back each other up, or 1 for no standby. Each load runs for 8 s, with the
hosts pinned to one CPU for each of their cores, and the recording is then checked.
"""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time

VPLC = os.environ.get("VPLC", str(pathlib.Path(__file__).parents[1] / "build" / "vplc"))
HOST_CPUS, FIELD_CPUS, RECORDER_CPU = 4, "4-6", "7"
SECONDS_TO_START, SECONDS_MEASURED = 2, 8


def vplc(*words):
    return subprocess.run([VPLC, *map(str, words)], capture_output=True, text=True)


def start(cpus, *words):
    command = ["taskset", "-c", cpus, VPLC, *map(str, words)]
    return subprocess.Popen(command, stderr=subprocess.DEVNULL)


def cpu_seconds(processes):
    stats = [pathlib.Path(f"/proc/{each.pid}/stat").read_text().split() for each in processes]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def measure(folder, period, hosts, cores, per_core):
    plant, rings, kept = folder / "plant.toml", folder / "rings", folder / "kept"
    size = ["--hosts", hosts, "--cores", cores, "--standbys", hosts - 1]
    controllers = f"{period}={hosts * cores * per_core}"
    vplc("generate", folder, "--controllers", controllers, "--fields", 1, *size).check_returncode()
    vplc("check", plant)
    rings.mkdir()
    recorder = start(RECORDER_CPU, "record", plant, rings, kept, "--record-limit", 8192)
    running = [start(FIELD_CPUS, "field", plant, "field1", "--record", rings, "--cpus", FIELD_CPUS)]
    try:
        time.sleep(0.5)
        for host in range(hosts):
            cpus = f"{host * cores}-{(host + 1) * cores - 1}"
            name = f"host{host + 1:02}"
            running.append(start(cpus, "host", plant, name, "--record", rings, "--cpus", cpus))
        time.sleep(SECONDS_TO_START)
        began, cpu_before = time.time(), cpu_seconds(running[1:])
        time.sleep(SECONDS_MEASURED)
        busy = (cpu_seconds(running[1:]) - cpu_before) / SECONDS_MEASURED / (hosts * cores)
    finally:
        recorder.terminate()
        recorder.wait()
        for process in running:
            process.kill()
            process.wait()
    done = vplc("verify", plant, kept, "--from", began, "--report", folder / "report.json")
    if not done.stdout:
        return done.stderr.strip()
    report = json.loads((folder / "report.json").read_text())
    missed = report["missed_periods"] / max(1, report["scans"] + report["missed_periods"])
    return (
        f"{report['verdict']}, gap {report['periods'][0]['gap_max_periods']:.2f} periods, "
        f"{missed:.3%} of periods missed, {report['events_lost']} holes, cores {busy:.0%} busy"
    )


def main(period, hosts, cores, *loads):
    if hosts not in (1, 2) or not 0 < hosts * cores <= HOST_CPUS:
        sys.exit(f"HOSTS is 1 or 2, with at most {HOST_CPUS} cores in all")
    for per_core in loads:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            result = measure(pathlib.Path(folder), period, hosts, cores, per_core)
        print(f"{period}, {hosts} x {cores} cores, {per_core} a core: {result}", flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    main(sys.argv[1], *map(int, sys.argv[2:]))
