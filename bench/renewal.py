#!/usr/bin/python3
"""Grows a plant from 3 hosts to 12, replaces each, changes all periods, and shrinks it to 3.

Hosts are killed at random all the while, and so are some of the deploys that change periods.
The plant runs the reference load, scaled down, and is recorded and checked as in a drill. A client
writes to every controller meanwhile. Exit status 1 if a coupler tripped, a run ended, a confirmed
write was lost, or any other promise broke.
"""

import argparse
import json
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BUILD = Path(__file__).resolve().parent.parent / "build"
HOST_TABLE = re.compile(r'\[\[host\]\]\nname = "(\w+)"\n(?:.+\n)+\n')
PERIOD = re.compile(r'(?m)^period = "([\d.]+)ms"$')
# A controller's times that go with its period, and the one that is set in a device for good.
WITH_PERIOD = re.compile(r'(?m)^(period|watchdog|poll) = "(\d+)ms"$')
OWN_WATCHDOG = re.compile(r'(?m)^(own_watchdog) = "(\d+)ms"$')
# Of a controller's first period.
PERIOD_FACTORS = (0.5, 1, 2.5)
FEWEST_HOSTS = 3
PATIENCE_SECONDS = 120
# A resume adds so much to an epoch at least.
RUN_EPOCHS = 1 << 22


class Failure(Exception):
    pass


def scaled(text: str, times: re.Pattern[str], factor: float) -> str:
    return times.sub(lambda key: f'{key[1]} = "{int(key[2]) * factor:g}ms"', text)


class Site:
    """A generated plant, of whose hosts only some are in the description at a time."""

    def __init__(self, folder: Path, rings: str, options: argparse.Namespace) -> None:
        self.folder, self.rings, self.program = folder, rings, options.vplc
        self.plant = folder / "plant.toml"
        generate = ["--hosts", str(2 * options.hosts), "--controllers", options.controllers]
        generate += ["--couplers", "4", "--io", options.io, "--seed", str(options.seed)]
        generate += ["--interlocks"] if options.interlocks else []
        subprocess.run(
            [self.program, "generate", folder, *generate], check=True, capture_output=True
        )
        # Stock devices come with keys that need four hosts, and the plant begins with three.
        text = self.plant.read_text(encoding="utf-8")
        self.whole = re.sub(r"(?m)^(hosts|standbys) = .*\n", "", text)
        self.whole = scaled(self.whole, OWN_WATCHDOG, max(PERIOD_FACTORS))
        self.first_parts = re.split(r"(?m)^(?=\[\[controller\]\])", self.whole)
        self.unused = HOST_TABLE.findall(self.whole)
        self.fields = re.findall(r'\[\[field\]\]\nname = "(\w+)"', self.whole)
        self.hosts: list[str] = []
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # The hosts that may be killed. Whoever changes that, or has one down, holds the lock.
        self.targets: set[str] = set()
        self.lock = threading.Lock()

    def run(self, command: str, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.program, command, self.plant, *words], capture_output=True, text=True, check=False
        )

    def insist(self, command: str, *words: str) -> str:
        """A kill may get in a command's way. An operator gives it again."""
        give_up = time.monotonic() + PATIENCE_SECONDS
        while (done := self.run(command, *words)).returncode != 0:
            if time.monotonic() > give_up:
                raise Failure(f"{command} {' '.join(words)}: {done.stderr}")
            if command == "deploy":
                print("  again:", " ".join(done.stderr.split())[:200], flush=True)
            time.sleep(0.3)
        return done.stdout

    def start(self, name: str, command: str, *words: str) -> None:
        with open(self.folder / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [self.program, command, self.plant, *words], stdout=log, stderr=log
            )

    def start_host(self, name: str) -> None:
        self.start(name, "host", name, "--record", self.rings)

    def end(self, names: list[str], *signals: signal.Signals) -> None:
        for number in signals:
            for name in names:
                self.processes[name].send_signal(number)
        for name in names:
            self.processes.pop(name).wait()

    def describe(self) -> None:
        text = HOST_TABLE.sub(lambda table: table[0] if table[1] in self.hosts else "", self.whole)
        draft = self.plant.with_suffix(".draft")
        draft.write_text(text, encoding="utf-8")
        draft.replace(self.plant)

    def status(self) -> Any:
        text = self.run("status", "--json").stdout
        return json.loads(text) if text else {"hosts": [], "controllers": []}

    def wait_until_whole(self) -> None:
        def is_whole() -> bool:
            status = self.status()
            serving = sum(host["up"] and not host["draining"] for host in status["hosts"])
            return serving > 0 and all(
                each["state"] == "protected"
                and len(each["standbys"]) >= min(each["standbys_wanted"], serving - 1)
                for each in status["controllers"]
            ) and all(host["up"] for host in status["hosts"] if host["name"] in self.targets)

        give_up = time.monotonic() + PATIENCE_SECONDS
        while not is_whole():
            if time.monotonic() > give_up:
                raise Failure("the plant did not become whole:\n" + self.run("status").stdout)
            time.sleep(0.1)

    def begin(self) -> None:
        self.hosts = [self.unused.pop(0) for _ in range(FEWEST_HOSTS)]
        self.describe()
        self.start("recorder", "record", self.rings, str(self.folder / "record"))
        for field in self.fields:
            self.start(field, "field", field, "--record", self.rings)
        if not self.fields:
            self.start("devices", "devices", "--record", self.rings)
        for host in self.hosts:
            self.insist("format", host)
            self.start_host(host)
        self.targets = set(self.hosts)
        self.wait_until_whole()
        self.insist("deploy")

    def change(self, old: str | None, adds: bool) -> None:
        """Removes a host, adds one, or replaces one with another in one deploy."""
        if old is not None:
            with self.lock:
                self.insist("drain", old)
                self.targets.remove(old)
            self.hosts.remove(old)
        if adds:
            self.hosts.append(self.unused.pop(0))
        self.describe()
        self.insist("deploy")
        if old is not None:
            self.end([old], signal.SIGINT)
        if adds:
            self.insist("format", self.hosts[-1])
            self.start_host(self.hosts[-1])
            with self.lock:
                self.targets.add(self.hosts[-1])
                self.wait_until_whole()

    def draw_periods(self, chance: random.Random) -> list[float]:
        head, *controllers = self.first_parts
        self.whole = head + "".join(
            scaled(each, WITH_PERIOD, chance.choice(PERIOD_FACTORS)) for each in controllers
        )
        self.describe()
        return [float(each) for each in PERIOD.findall(self.whole)]

    def finish_with(self, periods: list[float]) -> None:
        self.insist("deploy")
        with self.lock:
            self.wait_until_whole()
            found = [each["period_ms"] for each in self.status()["controllers"]]
        if found != periods:
            raise Failure(f"the periods are {found}, and {periods} were deployed")

    def change_periods(self, chance: random.Random) -> None:
        """Half of the deploys are killed, and given again."""
        periods = self.draw_periods(chance)
        if chance.random() < 0.5:
            self.start("deploy", "deploy")
            time.sleep(chance.uniform(0, 2))
            self.end(["deploy"], signal.SIGKILL)
        self.finish_with(periods)


class Load:
    """The killer and the writer, each on a thread."""

    def __init__(self, site: Site, options: argparse.Namespace) -> None:
        self.site, self.between = site, options.kill_every
        self.random = random.Random(options.seed)
        self.names = [each["name"] for each in site.status()["controllers"]]
        self.written: dict[str, int] = {}
        self.kills = self.writes = 0
        self.failures: list[str] = []
        self.over = threading.Event()
        self.threads = [threading.Thread(target=self.repeat, args=[step])
                        for step in (self.kill, self.write)]

    def repeat(self, step: Callable[[], None]) -> None:
        try:
            while not self.over.is_set():
                step()
        except Failure as failure:
            self.failures.append(str(failure))

    def kill(self) -> None:
        if self.over.wait(self.random.uniform(0, 2 * self.between)):
            return
        with self.site.lock:
            self.site.wait_until_whole()
            host = self.random.choice(sorted(self.site.targets))
            self.site.processes[host].send_signal(signal.SIGSTOP)
            time.sleep(self.random.uniform(0.3, 1.5))
            self.site.end([host], signal.SIGKILL)
            self.kills += 1
            self.site.start_host(host)
            self.site.wait_until_whole()

    def check(self, name: str) -> None:
        found = int(self.site.insist("read", name, "BatchTarget"))
        if found != self.written.get(name, found):
            raise Failure(f"{name} has {found}, and {self.written[name]} was confirmed")

    def write(self) -> None:
        name = self.names[self.writes % len(self.names)]
        self.check(name)
        self.writes += 1
        self.site.insist("write", name, "BatchTarget", str(self.writes))
        self.written[name] = self.writes
        self.over.wait(0.1)


def live_through(site: Site, options: argparse.Namespace) -> list[str]:
    site.begin()
    load = Load(site, options)
    began = time.monotonic()
    for thread in load.threads:
        thread.start()

    def tell(what: str) -> None:
        print(f"{time.monotonic() - began:4.0f} s: {what}, {load.kills} kills, "
              f"{load.writes} writes", flush=True)

    def change(old: str | None, adds: bool) -> None:
        site.change(old, adds)
        tell(f"{len(site.hosts)} hosts")

    try:
        while len(site.hosts) < options.hosts:
            change(None, True)
        for host in list(site.hosts):
            change(host, True)
        for _ in range(options.periods):
            site.change_periods(load.random)
            tell("new periods")
        while len(site.hosts) > FEWEST_HOSTS:
            change(load.random.choice(site.hosts), False)
    finally:
        load.over.set()
        for thread in load.threads:
            thread.join()
    for name in load.names:
        load.check(name)
    resumed = [each["name"] for each in site.status()["controllers"] if each["epoch"] > RUN_EPOCHS]
    return load.failures + [f"{name} began a new run" for name in resumed]


def judge(site: Site) -> list[str]:
    site.end(["recorder"], signal.SIGINT)
    site.end(list(site.processes), signal.SIGKILL)
    file = site.folder / "report.json"
    done = subprocess.run(
        [site.program, "verify", site.folder / "record", "--report", file],
        capture_output=True, text=True, check=False,
    )
    print(done.stdout + done.stderr)
    report = json.loads(file.read_text(encoding="utf-8"))
    failures = [f"{key}: {report[key]}" for key in ("safe_trips",) if report[key]]
    if report["verdict"] not in ("held", "late") or report["scans_checked"] < report["scans"]:
        failures.append(f"{report['verdict']}, with {report['scans_checked']} scans checked")
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=12, help="how many it grows to")
    parser.add_argument("--periods", type=int, default=10, help="how often all periods change")
    parser.add_argument("--controllers", default="40ms=6,100ms=6", help="as for vplc generate")
    parser.add_argument("--io", default="couplers", help="as for vplc generate")
    parser.add_argument("--interlocks", action="store_true", help="as for vplc generate")
    parser.add_argument("--kill-every", type=float, default=2, help="seconds between, on average")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 1000))
    parser.add_argument("--vplc", default=str(BUILD / "vplc"))
    parser.add_argument("--keep", type=Path, help="a new folder to keep the plant and its logs in")
    options = parser.parse_args()
    print("seed", options.seed)
    with (
        tempfile.TemporaryDirectory() as folder,
        tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    ):
        site = Site(options.keep or Path(folder), rings, options)
        try:
            failures = live_through(site, options) + judge(site)
        except Failure as failure:
            failures = [str(failure)]
        finally:
            site.end(list(site.processes), signal.SIGKILL)
    print("\n".join(failures) or "No trip, no stop and no lost write")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
