"""Runs a drill with the web page open in Chromium, and Prometheus scraping every host.

Starting either takes seconds of CPU, which a plant in service never sees. So both are warmed on a
rehearsal of the same plant, and find the drill's hosts at the same addresses.
"""

import contextlib
import os
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests" / "web"))
from browser import open_browser  # noqa: E402
from prometheus import Prometheus  # noqa: E402

SCRAPE_SECONDS = 5
PATIENCE_SECONDS = 60
WARM_REFRESHES = 5
# Notes when each overview arrives, so that the browser need not be asked while the drill measures.
NOTE_REFRESHES = """
window.refreshes = [];
new PerformanceObserver((entries) => {
  for (const { name, responseStatus, responseEnd } of entries.getEntries()) {
    if (name.endsWith('/v1/overview') && responseStatus === 200) {
      refreshes.push((performance.timeOrigin + responseEnd) / 1000);
    }
  }
}).observe({ type: 'resource' });
"""


@dataclass
class Process:
    pid: int
    parent: int
    cpu_seconds: float

    def words(self) -> list[str]:
        """Empty if it has ended, as a drill's compilers soon do."""
        with contextlib.suppress(OSError):
            return Path(f"/proc/{self.pid}/cmdline").read_text(encoding="utf-8").split("\0")
        return []

    def pin(self, cpus: set[int]) -> None:
        for thread in Path(f"/proc/{self.pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)


def family_of(root: int) -> list[Process]:
    """A process and all its descendants."""
    everyone = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields = stat.read_bytes().rpartition(b")")[2].split()
            seconds = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            everyone.append(Process(int(stat.parent.name), int(fields[1]), seconds))
    family = [each for each in everyone if each.pid == root]
    for member in family:
        family += [each for each in everyone if each.parent == member.pid]
    return family


def wait_for(condition: Callable[[], Any], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.1)


@contextlib.contextmanager
def running(command: list[str]) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            if process.returncode is None:
                process.terminate()
                process.communicate()


def read_until(process: subprocess.Popen[str], words: str) -> None:
    line = ""
    for line in process.stdout or []:
        if words in line:
            return
    raise RuntimeError(line.strip())


def quiet_cpus(drill: int, processes: int) -> set[int]:
    """The drill's own thread has the spare CPUs. Its hosts and fields spin on their others."""

    def commands() -> list[list[str]]:
        children = [each.words() for each in family_of(drill) if each.parent == drill]
        return [words for words in children if words[1:2] in (["host"], ["field"])]

    wait_for(lambda: len(commands()) >= processes, "the drill's hosts")
    lists = [words[words.index("--cpus") + 1] for words in commands() if "--cpus" in words]
    given = {int(cpu) for cpus in lists for cpu in cpus.split(",")}
    return os.sched_getaffinity(0) - (given - os.sched_getaffinity(drill))


class Watchers:
    def __init__(self, plant: Path, stack: contextlib.ExitStack) -> None:
        self.plant = plant
        description = tomllib.loads(plant.read_text(encoding="utf-8"))
        self.addresses = [host["address"] for host in description["host"]]
        self.processes = len(self.addresses) + len(description["field"])
        self.browser = stack.enter_context(open_browser())
        self.prometheus = Prometheus(plant.parent, self.addresses, SCRAPE_SECONDS)
        stack.callback(self.prometheus.stop)
        self.roots = [self.browser.service.process.pid, self.prometheus.process.pid]

    def rehearse(self, vplc: str) -> None:
        with running([vplc, "up", str(self.plant)]) as plant:
            read_until(plant, "Running after")
            token = (self.plant.parent / "keys" / "read.token").read_text(encoding="utf-8")
            self.browser.get(f"http://{self.addresses[0]}/#token={token.strip()}")
            self.browser.execute_script(NOTE_REFRESHES)
            wait_for(lambda: len(self.refreshes()) >= WARM_REFRESHES, "the page")
            all_up = f"sum(up) == {len(self.addresses)}"
            wait_for(lambda: self.prometheus.query(all_up), "Prometheus")
        # Or the rehearsal's files would be written out during the drill.
        os.sync()

    def watch(self, command: list[str], seconds: int) -> str:
        with running(command) as drill:
            cpus = quiet_cpus(drill.pid, self.processes)
            for root in self.roots:
                for process in family_of(root):
                    process.pin(cpus)
            read_until(drill, "Measuring for")
            start, before = time.time(), self.cpu_seconds()
            time.sleep(seconds)
            browser, prometheus = (
                1000 * (now - then) / seconds for then, now in zip(before, self.cpu_seconds())
            )
            drill.communicate()
        refreshes = sum(start <= moment <= start + seconds for moment in self.refreshes())
        scrapes = f"up[{seconds}s] @ {start + seconds}"
        answered = self.prometheus.query(f"sum_over_time({scrapes})")
        tried = self.prometheus.query(f"count_over_time({scrapes})")
        return (
            f"{refreshes} page refreshes, {sum(answered):.0f} of {sum(tried):.0f} scrapes answered"
            f" by {sum(map(bool, answered))} hosts; Chromium {browser:.0f} and Prometheus"
            f" {prometheus:.0f} ms of CPU a second, on CPUs {','.join(map(str, sorted(cpus)))}"
        )

    def refreshes(self) -> list[float]:
        return self.browser.execute_script("return refreshes")

    def cpu_seconds(self) -> list[float]:
        return [sum(each.cpu_seconds for each in family_of(root)) for root in self.roots]


def watch_drill(command: list[str], plant: Path, seconds: int) -> str:
    """Says what the watchers saw and cost in the drill's `seconds` of measuring."""
    with contextlib.ExitStack() as stack:
        watchers = Watchers(plant, stack)
        watchers.rehearse(command[0])
        seen = watchers.watch(command, seconds)
    return seen
