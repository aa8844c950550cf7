"""A small generated plant in a temporary folder, run by the real program that $VPLC names.

Its periods are long, and no test asserts a deadline, so a busy machine only makes them slower.
"""

import contextlib
import csv
import json
import os
import pathlib
import re
import select
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import unittest
import urllib.request
import zlib

from loopback import network_of, own_folder
from processes import STALL_SECONDS, Process, await_effect, is_running, naming

VPLC = os.environ.get("VPLC", str(pathlib.Path(__file__).parents[2] / "build" / "vplc"))
PATIENCE_SECONDS = 120
# A drain and a reset are rightly refused during a stall.
PASSING_REFUSAL = re.compile("would have no .* down or draining|A reset does not count while")
# Checking globals and leaks takes most of a short command's time, so most polls leave it out.
QUICK_START = ("/usr/bin/env", "ASAN_OPTIONS=report_globals=0:detect_leaks=0")
HELD, LATE = 0, 3
MOST_SEATS = 8
LOGGED_CHARACTERS = 50_000


def own_network(folder):
    """The first three bytes of the loopback addresses for a plant in that folder."""
    number = zlib.crc32(bytes(folder))
    return f"127.{1 + number % 254}.{number >> 24}."


class PlantCase(unittest.TestCase):
    size = ["--hosts", "4", "--controllers", "40ms=3,100ms=3", "--couplers", "4", "--segment", "3"]
    # Descriptors of killed hosts. Each holds its data folder and its ports until it has ended.
    dying: tuple[int, ...] = ()
    installed: tuple[pathlib.Path, ...] = ()
    # The process id of each host that the last status has heard.
    heard: dict[str, int] = {}
    looks = 0
    ends_of_logs = ""
    device_log_folder: str | None = None
    # Otherwise a disk that a test puts back is a snapshot of its machine, which nothing shows.
    keeps_notes_of_disks = False

    def run(self, result=None):
        """A test that fails shows the plant's logs, since its folder is gone by then."""
        result = result or self.defaultTestResult()
        earlier = len(result.failures) + len(result.errors)
        super().run(result)
        if len(result.failures) + len(result.errors) > earlier:
            print(f"\nThe logs of {self.id()}:\n{self.ends_of_logs}", file=sys.stderr)
        return result

    def keep_ends_of_logs(self):
        self.ends_of_logs = self.last_words(LOGGED_CHARACTERS)

    def setUp(self):
        self.enterContext(own_folder(self.move_into))
        self.addCleanup(self.keep_ends_of_logs)
        description = tomllib.loads(self.plant.read_text())
        self.controllers = [controller["name"] for controller in description["controller"]]
        self.addCleanup(lambda: self.wait_for(lambda: not self.processes(), "all processes to end"))

    def move_into(self, folder):
        self.folder, self.plant = folder, folder / "plant.toml"
        self.write_plant()
        return network_of(tomllib.loads(self.plant.read_text())["host"][0]["address"])

    def write_plant(self):
        self.run_vplc("generate", self.folder, *self.size)

    def write_small_plant(self, program, controller, file="line.st"):
        """Three hosts, and the controller `line`, whose further keys and tables are given."""
        hosts = "".join(
            f'[[host]]\nname = "host{i}"\naddress = "{own_network(self.folder)}{i}:4100"\n'
            for i in (1, 2, 3)
        )
        line = f'[[controller]]\nname = "line"\nprogram = "{file}"\n'
        self.plant.write_text(hosts + line + controller)
        (self.folder / file).write_text(program)
        self.run_vplc("check", self.plant)

    def rewrite_plant(self, text):
        """In one step, since a host that is starting may read it."""
        draft = self.plant.with_suffix(".draft")
        draft.write_text(text)
        draft.replace(self.plant)

    def listen(self, ip, port):
        """Closing a socket would not free its port while a thread waits for a connection."""
        listener = self.enterContext(socket.create_server((ip, port)))
        self.addCleanup(listener.shutdown, socket.SHUT_RDWR)
        return listener

    def start_script(self, name, *words):
        """Runs a device of this folder, with the Python that sees Debian's packages."""
        script = pathlib.Path(__file__).with_name(name)
        return self.start_device_program("/usr/bin/python3", "-u", script, *words)

    def start_coupler(self, ip, port, *words):
        """It then has its port, so no program's first scan waits for it."""
        started = self.start_script("python_coupler.py", ip, port, *words)
        bound = f" {socket.inet_aton(ip)[::-1].hex().upper()}:{int(port):04X} "
        self.wait_for(lambda: bound in pathlib.Path("/proc/net/udp").read_text(), "the coupler")
        return started

    def start_device_program(self, *words):
        """Returns its process, and a function that gives the lines of JSON that it has printed."""
        log = self.enterContext(tempfile.NamedTemporaryFile(dir=self.device_log_folder))
        process = Process(words, stdout=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

        def events():
            return list(map(json.loads, pathlib.Path(log.name).read_text().split("\n")[:-1]))

        return process, events

    def try_vplc(self, *words, wrapper=()):
        return subprocess.run(
            [*wrapper, VPLC, *words], capture_output=True, text=True, timeout=3 * PATIENCE_SECONDS
        )

    def run_vplc(self, *words, statuses=(0,), wrapper=()):
        """As an operator would, it repeats a command that a stall has got in the way of."""
        give_up = time.monotonic() + STALL_SECONDS
        while True:
            done = self.try_vplc(*words, wrapper=wrapper)
            if words[:1] == ("status",):
                again = self.misses_a_stalled_host(done.stdout)
            else:
                again = done.returncode not in statuses and PASSING_REFUSAL.search(done.stderr)
            if not again:
                break
            if time.monotonic() > give_up:
                self.heard = {}
                break
            time.sleep(0.1)
        if done.returncode not in statuses:
            self.fail(f"{done}\n{self.last_words()}")
        return done

    def misses_a_stalled_host(self, status):
        """One has just fallen silent though its process runs, so its alarms and copies lack."""
        if status.startswith("{"):
            silent = {host["name"] for host in json.loads(status)["hosts"] if not host["up"]}
        else:
            silent = set(re.findall(r"(?m)^(\S+) +\S+ +unknown", status))
        return any(is_running(self.heard[name]) for name in silent & self.heard.keys())

    def format_once(self, plant, host, *options):
        """Formats a host's data folder as an installer does: only before its first start."""
        site = self.plant.parent
        if site / host in self.installed or (site / f"logs/host-{host}.log").exists():
            return
        self.installed += (site / host,)
        data = options[options.index("--data"):][:2] if "--data" in options else ()
        self.run_vplc("format", plant, host, *data, statuses=(0, 1, 2))

    def start(self, *words, program=VPLC, log_name="errors.log"):
        if words[0] == "host" and program == VPLC:
            self.format_once(*words[1:])
        for handle in self.dying:
            self.assertTrue(select.select([handle], [], [], PATIENCE_SECONDS)[0], "a killed host")
        if words[0] in ("host", "up") and not self.keeps_notes_of_disks:
            for note in (pathlib.Path(words[1]).parent / "cache").glob("disk-of-*"):
                note.unlink(missing_ok=True)
        with open(self.folder / log_name, "a") as log, open(self.folder / "output.log", "a") as out:
            process = Process([program, *words], stdout=out, stderr=log)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def up(self, *options):
        process = self.start("up", self.plant, *options)
        self.wait_until_whole()
        return process

    def interrupt(self, process):
        process.send_signal(signal.SIGINT)
        return process.wait(PATIENCE_SECONDS)

    def wait_for(self, condition, what):
        """A long wait rests for as long as it looks, since looking takes a whole CPU."""
        began = asked = time.monotonic()
        while not condition():
            now = time.monotonic()
            if now > began + PATIENCE_SECONDS:
                self.fail(f"gave up waiting for {what}\n{self.last_words()}")
            time.sleep(max(0.05, min(now - asked, (now - began) / 4, 0.5)))
            asked = time.monotonic()

    def last_words(self, characters=1000):
        """The ends of the plant's logs, which go with its folder."""
        logs = [*self.folder.glob("*.log"), *self.folder.glob("logs/*.log")]
        return "\n".join(f"{log.name}: ...{log.read_text(errors='replace')[-characters:]}"
                         for log in logs if log.is_file())

    def wait_for_state(self, state, names=None):
        def reached():
            found = self.status()["controllers"]
            return all(found[name]["state"] == state for name in names or self.controllers)

        self.wait_for(reached, f"{names or 'all'} to be {state}")

    def wait_until_rebuilt(self):
        """Hosts take a revision up one by one, and a stopped copy may move among them meanwhile."""

        def settled():
            found = self.status()["controllers"]
            return all(found[name]["state"] in ("lost", "stopped") for name in self.controllers)

        self.wait_for(settled, "all to wait for a resume")

    def wait_until_it_awaits(self, name: str, hosts: list[str]) -> None:
        """It has no copy, and only these hosts, which are down, keep it from being lost."""

        def reached() -> bool:
            found = self.status()["controllers"][name]
            in_doubt = "unasked" in found or "stranded" in found
            return sorted(found.get("awaited", [])) == sorted(hosts) and not in_doubt

        self.wait_for(reached, f"{name} to await {hosts}")

    def wait_for_hosts(self) -> None:
        self.wait_for(lambda: all(each["up"] for each in self.status()["hosts"].values()), "hosts")

    def wait_until_whole(self):
        """Protection is not enough, since a majority of the hosts starts without a slow one."""
        self.wait_for_hosts()
        self.wait_for_state("protected")
        self.wait_for(self.has_all_standbys, "all standbys")

    def has_all_standbys(self) -> bool:
        status = self.status()
        serving = sum(each["up"] and not each["draining"] for each in status["hosts"].values())
        found = [status["controllers"][name] for name in self.controllers]
        return all(len(each["standbys"]) >= min(each["standbys_wanted"], serving - 1)
                   for each in found)

    def status_of(self, controller, seat=None):
        """Waits for it to have a primary, which it lacks for a moment whenever that moves.

        A stall may move it at any time. It comes back to its first seat that is up, so a test that
        expects its return names that seat.
        """
        found = {}

        def owned():
            found.update(self.status()["controllers"][controller])
            return found["primary"] and seat in (None, found["epoch"] % MOST_SEATS)

        self.wait_for(owned, f"a primary of {controller}")
        return found

    def hosts_of_copies(self, controller: str) -> list[str]:
        """Waits for it to have all its standbys. The primary's host is first."""
        found = {}

        def whole() -> bool:
            found.update(self.status_of(controller))
            return len(found["standbys"]) == found["standbys_wanted"]

        self.wait_for(whole, f"all standbys of {controller}")
        return [found["primary"], *found["standbys"]]

    def primary_of(self, controller, seat=None):
        return self.status_of(controller, seat)["primary"]

    def status(self):
        """The lists of `vplc status`, by name."""
        done = self.run_vplc("status", self.plant, "--json", statuses=(0, 1),
                             wrapper=QUICK_START if self.looks % 16 else ())
        self.looks += 1
        status = json.loads(done.stdout)
        self.heard = {host["name"]: host["pid"] for host in status["hosts"] if host["up"]}
        lists = ("hosts", "controllers")
        return {key: {each["name"]: each for each in status[key]} for key in lists}

    def metric(self, name: str) -> int:
        """The sum over the hosts that are up."""
        token = (self.folder / "keys" / "read.token").read_text().strip()
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        direct.addheaders = [("Authorization", f"Bearer {token}")]
        running = {words[3] for words in self.processes().values() if words[1] == "host"}
        total = 0
        for host in tomllib.loads(self.plant.read_text())["host"]:
            if host["name"] in running:
                with direct.open(f"http://{host['address']}/metrics", timeout=30) as answer:
                    values = re.findall(rf"(?m)^vplc_{name}{{.*}} (\d+)$", answer.read().decode())
                total += sum(map(int, values))
        return total

    def pid_of(self, host):
        """Hosts that are to fail at once cannot wait for a search of all processes."""
        found = host in self.heard and naming(str(self.plant), [self.heard[host]])
        found = found or self.processes()
        (pid,) = [pid for pid, words in found.items() if words[1:4:2] == ["host", host]]
        return pid

    def signal_host(self, host, number):
        """Signals the process of this plant that runs that host."""
        pid = self.pid_of(host)
        if number == signal.SIGKILL:
            self.expect_end(pid)
        os.kill(pid, number)
        await_effect(pid, number)

    def expect_end(self, pid):
        """The next start waits for it, since it holds its files longer than its command line."""
        with contextlib.suppress(ProcessLookupError):
            self.dying += (os.pidfd_open(pid),)
            self.addCleanup(os.close, self.dying[-1])

    def kill_up(self, up):
        """The hosts and the field end with it."""
        for pid in self.processes():
            self.expect_end(pid)
        up.kill()
        self.wait_for(lambda: not self.processes(), "all processes to end")

    def processes(self):
        """The command line of every live process that names this plant, by process id."""
        return naming(str(self.plant))

    def read(self, controller, tag):
        return int(self.run_vplc("read", self.plant, controller, tag).stdout)

    def trace(self, folder):
        """The events of a recording, by controller and coupler."""
        couplers: dict[tuple[str, str], list[dict[str, str]]] = {}
        for row in csv.DictReader(self.run_vplc("trace", folder).stdout.splitlines()):
            couplers.setdefault((row["controller"], row["coupler"]), []).append(row)
        return couplers

    def assert_never_safe(self, couplers):
        """No coupler of a trace went safe between its first outputs and its last."""
        self.assertTrue(couplers)
        for coupler, rows in couplers.items():
            events = [row["event"] for row in rows]
            applied = [at for at, event in enumerate(events) if event == "applied"]
            self.assertNotIn("safe", events[applied[0]:applied[-1]], coupler)

    def drill(self, *options):
        """Runs a drill, requires every promise but the deadlines, and returns its report."""
        report = self.judge("drill", *options)
        self.assertEqual(self.processes(), {})
        return report

    def verify(self, record):
        """The same for a recording."""
        return self.judge("verify", record)

    def judge(self, command, *words):
        file = self.folder / "report.json"
        done = self.run_vplc(command, self.plant, "--report", file, *words, statuses=(HELD, LATE))
        report = json.loads(file.read_text())
        self.assertEqual(report["verdict"], "held" if done.returncode == HELD else "late")
        for count in ("wrong_outputs", "order_violations", "lost_counts"):
            self.assertEqual(report[count], 0, count)
        self.assertGreater(report["scans"], 0)
        self.assertEqual(report["scans_checked"], report["scans"])
        return report
