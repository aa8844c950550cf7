#!/usr/bin/env python3
"""Runs a generated plant host by host on this machine, and prints what each step costs.

The steps are starts from empty disks, the status, a rack's death and return, and deploys of one
controller and of all. With --alone only one host runs, so that the plant may have any size.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

VPLC = os.environ.get("VPLC", str(Path(__file__).parents[1] / "build" / "vplc"))
STEPS = ("calm", "status", "rack", "one", "all")
HEADINGS = " SECONDS PEAKS_GB      MB  MOST_MB  THREADS   CPU_S  CONNECTIONS  DISK_MB  WRITES"
HEADINGS += "    BUSY    DISK  STOLEN"
SECONDS_DEAD = 10
SECONDS_CALM = 5
SECONDS_TO_SETTLE = 15
SECONDS_TO_MOVE_HOME = 50


def tcp_connections() -> int:
    """Of the whole network namespace."""
    names, values = re.findall(r"(?m)^Tcp: (.*)", Path("/proc/net/snmp").read_text())
    return int(dict(zip(names.split(), values.split()))["ActiveOpens"])


def disk_work(folder: Path) -> tuple[float, int]:
    """The MB and the requests that the folder's whole disk has written. Zeros in memory."""
    device = folder.stat().st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not counters.exists():
        return 0, 0
    requests, _, sectors = map(int, counters.read_text().split()[4:7])
    return sectors * 512e-6, requests


def machine_seconds() -> list[float]:
    """Of all CPUs: busy, waiting for a disk, and stolen by a hypervisor."""
    user, nice, kernel, _, disk, irq, soft, stolen = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    return [ticks / os.sysconf("SC_CLK_TCK")
            for ticks in (user + nice + kernel + irq + soft, disk, stolen)]


class Plant:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.file, self.most_gb = folder, folder / "plant.toml", options.most_gb
        self.patience = options.patience
        self.cpus = itertools.cycle(sorted(os.sched_getaffinity(0))) if options.pin else None
        count = 20 * options.hosts
        mix = options.controllers or f"2ms={count // 3},10ms={count - count // 3}"
        words = ["--hosts", options.hosts, "--controllers", mix, "--stretch", options.stretch]
        words += ["--cores", options.cores]
        subprocess.run(
            [VPLC, "generate", folder, *map(str, words)], check=True, stdout=subprocess.DEVNULL
        )
        shutil.copy(folder / "programs/motion.st", folder / "programs/own.st")
        self.file.write_text(self.file.read_text().replace("/motion.st", "/own.st", 1))
        description = tomllib.loads(self.file.read_text().partition("[[controller]]")[0])
        self.racks = {host["name"]: host["rack"] for host in description["host"]}
        self.fields = [field["name"] for field in description["field"]]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.edits = 0
        self.program = VPLC
        self.vplc("check")

    def vplc(self, command: str, *words: str, may_fail: bool = False) -> str:
        done = subprocess.run([VPLC, command, self.file, *words], capture_output=True, text=True)
        if done.returncode != 0 and not may_fail:
            raise RuntimeError(f"vplc {command}: {done.stderr[-1000:]}")
        return done.stdout

    def start(self, *names: str) -> None:
        for name in names:
            with open(self.folder / f"{name}.log", "w") as log:
                role = "host" if name in self.racks else "field"
                words = [self.program, role, str(self.file), name]
                if self.cpus:
                    words += ["--cpus", f"{next(self.cpus)},{next(self.cpus)}"]
                self.processes[name] = subprocess.Popen(words, stdout=log, stderr=log)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def of_hosts(self, file: str) -> dict[int, str]:
        pids = [each.pid for name, each in self.processes.items() if name in self.racks]
        return {pid: Path(f"/proc/{pid}/{file}").read_text() for pid in pids}

    def sizes(self, key: str) -> list[int]:
        text = "".join(self.of_hosts("status").values())
        return [int(number) for number in re.findall(rf"{key}:\s*(\d+)", text)]

    def cpu_seconds(self) -> dict[int, float]:
        return {
            pid: sum(map(int, text.rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
            for pid, text in self.of_hosts("stat").items()
        }

    @contextlib.contextmanager
    def step(self, name: str) -> Iterator[None]:
        cpu, connections, began = self.cpu_seconds(), tcp_connections(), time.monotonic()
        disk, machine = disk_work(self.folder), machine_seconds()
        yield
        seconds = time.monotonic() - began
        megabytes, requests = (now - before for before, now in zip(disk, disk_work(self.folder)))
        cores = [(now - before) / seconds for before, now in zip(machine, machine_seconds())]
        used = [now - cpu.get(pid, 0) for pid, now in self.cpu_seconds().items()]
        resident = self.sizes("VmRSS")
        print(
            f"{name:22}{seconds:8.2f}{sum(self.sizes('VmHWM')) / 2**20:9.2f}"
            f"{statistics.median(resident) / 1024:8.1f}{max(resident) / 1024:9.1f}"
            f"{max(self.sizes('Threads')):9}{statistics.mean(used):8.3f}"
            f"{(tcp_connections() - connections) / len(used):13.1f}"
            f"{megabytes / len(used):9.1f}{requests / len(used):8.0f}"
            + "".join(f"{each:8.1f}" for each in cores),
            flush=True,
        )

    def wait_for(self, condition: Callable[[], bool]) -> None:
        give_up = time.monotonic() + self.patience
        while not condition():
            if sum(self.sizes("VmRSS")) / 2**20 > self.most_gb:
                raise RuntimeError(f"the hosts take more than {self.most_gb} GB")
            if time.monotonic() > give_up:
                raise RuntimeError(f"gave up at {dict(self.states())}")
            time.sleep(0.5)

    def states(self) -> collections.Counter[str]:
        status = json.loads(self.vplc("status", "--json", may_fail=True))
        return collections.Counter(
            "short" if each["primary"] and len(each["standbys"]) < each["standbys_wanted"]
            else each["state"]
            for each in status["controllers"]
        ) + collections.Counter("host down" for each in status["hosts"] if not each["up"])

    def wait_until_whole(self) -> None:
        self.wait_for(lambda: set(self.states()) == {"protected"})

    def edit(self, program: str) -> None:
        self.edits += 1
        with open(self.folder / "programs" / program, "a") as file:
            file.write(f"\nVAR_GLOBAL Added{self.edits} : DINT; END_VAR\n")

    @contextlib.contextmanager
    def counting_events(self) -> Iterator[None]:
        began = time.monotonic()
        yield
        time.sleep(2)  # For the history to have them.
        lines = self.vplc("events", "--json", "--since", f"{time.monotonic() - began + 1:.0f}s")
        kinds = collections.Counter(json.loads(line)["event"] for line in lines.splitlines())
        print("  events:", {kind: kinds[kind] for kind in ("deploy", "takeover", "trip", "lost")})

    def rest(self) -> None:
        with self.step(f"calm for {SECONDS_CALM} s"):
            time.sleep(SECONDS_CALM)


def lose_rack(plant: Plant) -> None:
    hosts = [name for name, rack in plant.racks.items() if rack == "rack1"]
    with plant.counting_events():
        with plant.step(f"rack dead for {SECONDS_DEAD} s"):
            # A dead machine is silent, where the port of a killed process would refuse.
            for name in hosts:
                plant.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(SECONDS_DEAD)
        with plant.step("status without it"):
            plant.vplc("status", may_fail=True)
        plant.kill(*hosts)
        with plant.step("rack back"):
            plant.start(*hosts)
            plant.wait_until_whole()
        with plant.step("copies move home"):
            time.sleep(SECONDS_TO_MOVE_HOME)
            plant.wait_until_whole()
    plant.rest()


def run_whole(plant: Plant, options: argparse.Namespace) -> None:
    for _ in range(options.starts):
        plant.kill(*plant.processes)
        shutil.rmtree(plant.folder / "data", ignore_errors=True)
        if "format" in subprocess.check_output([VPLC, "--help"], text=True).split():  # Since 0.6.0.
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda host: plant.vplc("format", host), plant.racks))
        with plant.counting_events(), plant.step("start"):
            plant.start(*plant.fields, *plant.racks)
            plant.wait_until_whole()
    plant.rest()
    if "calm" in options.steps:
        time.sleep(SECONDS_TO_SETTLE)
        for _ in range(2):
            plant.rest()
    for _ in range(5 if "status" in options.steps else 0):
        with plant.step("status"):
            plant.vplc("status", may_fail=True)
    if "rack" in options.steps:
        lose_rack(plant)
    for name in ("first deploy", "deploy one", "deploy one") if "one" in options.steps else ():
        plant.edit("own.st")
        with plant.step(name):
            plant.vplc("deploy")
    if "all" in options.steps:
        plant.edit("station.st")
        with plant.counting_events(), plant.step("deploy all"):
            plant.vplc("deploy")
    plant.rest()
    with plant.step("status"):
        plant.vplc("status", may_fail=True)


def run_alone(plant: Plant) -> None:
    host = next(iter(plant.racks))
    # As on a machine of its own, it then cannot use what the commands have cached.
    plant.program = str(shutil.copy(VPLC, plant.folder / "vplc"))

    def wait_for_log(text: str) -> None:
        plant.wait_for(lambda: text in (plant.folder / f"{host}.log").read_text())

    with plant.step("start from files"):
        plant.start(host)
        wait_for_log("started")
    plant.rest()
    plant.kill(host)
    plant.vplc("deploy", "--stopped")
    with plant.step("start from a revision"):
        plant.start(host)
        wait_for_log("number=1")
    plant.rest()
    for _ in range(4):
        plant.edit("own.st")
        with plant.step("deploy one"):
            plant.vplc("deploy")
    plant.rest()
    plant.file.write_text(plant.file.read_text() + "# Edited.\n")
    with plant.step("deploy a description"):
        plant.vplc("deploy")
    plant.rest()


def end_once(*_: object) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # A second would leave hosts running.
    sys.exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=int)
    parser.add_argument("--alone", action="store_true")
    parser.add_argument("--controllers", help="as for `vplc generate`; else 20 for each host")
    parser.add_argument("--cores", type=int, default=1, help="of each host")
    parser.add_argument("--stretch", type=int, default=100, help="factor on every period")
    parser.add_argument("--pin", action="store_true", help="with --cpus, so in real time")
    parser.add_argument("--starts", type=int, default=5)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    parser.add_argument("--most-gb", type=float, default=50, help="gives up past this memory")
    parser.add_argument("--patience", type=float, default=150, help="seconds for each step")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, end_once)
    with tempfile.TemporaryDirectory() as folder:
        plant = Plant(Path(folder), options)
        print("PEAKS is the sum of the hosts' peaks. The columns after it are for one host,")
        print("and the last three are the whole machine's CPUs.")
        print(f"{'':22}{HEADINGS}")
        try:
            if options.alone:
                run_alone(plant)
            else:
                run_whole(plant, options)
        finally:
            plant.kill(*plant.processes)


if __name__ == "__main__":
    main()
