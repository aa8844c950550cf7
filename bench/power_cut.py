#!/usr/bin/python3
"""Cuts the power of a generated plant, and times it from the hosts' start until all is protected.

Each cut kills every host and field. A write that was confirmed just before it must survive.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

VPLC = os.environ.get("VPLC", str(Path(__file__).parents[1] / "build" / "vplc"))
SECONDS_TO_START = 120


class Site:
    def __init__(self, folder: Path, vplc: str = VPLC) -> None:
        self.vplc = vplc
        self.file = folder / "plant.toml"
        self.description = tomllib.loads(self.file.read_text())
        self.log = (folder / "errors.log").open("a")
        self.processes: list[subprocess.Popen[bytes]] = []

    def names(self, kind: str) -> list[str]:
        return [each["name"] for each in self.description[kind]]

    def command(self, verb: str, *words: str, check: bool = True) -> str:
        return subprocess.run(
            [self.vplc, verb, str(self.file), *words], capture_output=True, text=True, check=check
        ).stdout

    def status(self) -> Any:
        return json.loads(self.command("status", "--json"))

    def prepare(self) -> None:
        self.command("check", check=False)  # It compiles the programs.
        for host in self.names("host"):
            self.command("format", host, check=False)  # Release 0.5.0 has no such command.

    def boot(self, kinds: Iterable[str] = ("field", "host"), missing: str = "") -> None:
        for kind in kinds:
            for name in self.names(kind):
                if name == missing:
                    continue
                words = [self.vplc, kind, str(self.file), name]
                self.processes.append(subprocess.Popen(words, stdout=self.log, stderr=self.log))

    def cut_the_power(self, spared: int = 0) -> None:
        """The first `spared` processes go on."""
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in self.processes[spared:]:
                process.send_signal(number)
        while self.processes[spared:]:
            self.processes.pop().wait()

    def await_protection(self, resumes: bool, missing: str = "") -> None:
        give_up = time.monotonic() + SECONDS_TO_START
        while time.monotonic() < give_up:
            status = self.status()
            states = {each["state"] for each in status["controllers"]}
            if states == {"protected"}:
                return
            are_up = all(each["up"] or each["name"] == missing for each in status["hosts"])
            if resumes and "lost" in states and are_up:
                self.command("resume", "--lost", *["--start"] * bool(missing), check=False)
            time.sleep(0.1)
        raise RuntimeError(f"the plant did not become protected: {states}")

    def time_one_cut(self, value: int, resumes: bool, missing: str = "") -> float:
        controller = random.Random(value).choice(self.names("controller"))
        time.sleep(2)
        self.command("write", controller, "BatchTarget", str(value))
        self.cut_the_power()
        began = time.monotonic()
        self.boot(missing=missing)
        self.await_protection(resumes, missing)
        seconds = time.monotonic() - began
        if int(self.command("read", controller, "BatchTarget")) != value:
            raise RuntimeError(f"{controller} lost a confirmed write")
        return seconds


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to `vplc generate`.", allow_abbrev=False
    )
    parser.add_argument("--cuts", type=int, default=3)
    parser.add_argument("--stretch", default="20")
    parser.add_argument("--resume", action="store_true", help="wait for `vplc resume --lost`")
    parser.add_argument("--missing", action="store_true", help="one host does not boot")
    parser.add_argument("--folder", type=Path, help="keep the plant and its log here")
    options, generate = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.folder or Path(scratch)
        words = [VPLC, "generate", str(folder), "--stretch", options.stretch, *generate]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        site = Site(folder)
        if not options.resume:
            table = "[[controller]]\n"
            text = site.file.read_text().replace(table, table + 'after_power_loss = "restart"\n')
            site.file.write_text(text)
        site.prepare()
        try:
            site.boot()
            site.await_protection(resumes=False)
            for cut in range(1, options.cuts + 1):
                hosts = site.names("host")
                missing = hosts[cut % len(hosts)] if options.missing else ""
                seconds = site.time_one_cut(cut, options.resume, missing)
                print(f"cut {cut}: all protected after {seconds:.2f} s", flush=True)
        finally:
            site.cut_the_power()


if __name__ == "__main__":
    main()
