"""`vplc drill --at`: one command on each of several machines, and `vplc verify` of their folders.

A machine is a network namespace on a bridge, with a monotonic clock and a boot id of its own.
"""

import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import time
import unittest
import uuid
from typing import Any

from plant_case import HELD, LATE, PATIENCE_SECONDS, VPLC, PlantCase

BROKEN, BAD_INPUT = 1, 2
HOSTS = ["host01", "host02", "host03", "host04"]
MACHINES = {name: f"10.9.0.{n}" for n, name in enumerate([*HOSTS, "field1", "desk"], 1)}
SECONDS_TO_START = 20
OWN_NAMESPACES = ["unshare", "--net", "--mount", "--time", "--fork", "--kill-child"]
HAS_RIGHTS = subprocess.run([*OWN_NAMESPACES, "true"], capture_output=True).returncode == 0


@unittest.skipUnless(HAS_RIGHTS, "namespaces need root")
class PartsTest(PlantCase):
    def setUp(self) -> None:
        super().setUp()
        self.switch = self.make_namespaces(0)
        self.shell(self.switch, "ip link add lan type bridge; ip link set lan up")
        # Only the machines know each other's names.
        names = self.folder / "hosts"
        names.write_text("".join(f"{ip} {name}.test\n" for name, ip in MACHINES.items()))
        self.machines = {}
        for number, (name, address) in enumerate(MACHINES.items(), 1):
            machine = self.machines[name] = self.make_namespaces(1000 * number)
            self.shell(self.switch, f"ip link add {name} type veth peer name eth0 netns {machine};"
                                    f"ip link set {name} master lan up")
            boot = self.folder / f"boot-{name}"
            boot.write_text(f"{uuid.uuid4()}\n")
            self.shell(machine, f"ip addr add {address}/24 dev eth0; ip link set eth0 up;"
                                "ip link set lo up;"
                                f"mount --bind {boot} /proc/sys/kernel/random/boot_id;"
                                f"mount --bind {names} /etc/hosts")
        self.spread = self.folder / "spread" / "plant.toml"
        self.shell(
            self.machines["desk"],
            f"{VPLC} generate {self.spread.parent} --hosts 4 --controllers 100ms=4,200ms=2"
            " --couplers 4 --segment 3 --field-addresses field1.test"
            f" --host-addresses {','.join(f'{host}.test' for host in HOSTS)};"
            f"{VPLC} check {self.spread} > /dev/null",
        )

    def make_namespaces(self, seconds_ahead: int) -> int:
        """The id of a process that is in them."""
        words = [*OWN_NAMESPACES, f"--monotonic={seconds_ahead}", "sh", "-c", "echo $$; exec cat"]
        holder = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(holder.communicate)
        assert holder.stdout
        return int(holder.stdout.readline())

    def shell(self, inside: int, commands: str) -> None:
        subprocess.run(["nsenter", f"-t{inside}", "-n", "-m", "sh", "-ec", commands], check=True)

    def start_part(self, name: str, *options: str) -> subprocess.Popen[bytes]:
        words = ["nsenter", f"-t{self.machines[name]}", "-n", "-m", "-T", VPLC, "drill"]
        words += [str(self.spread), "--at", str(self.at), "--desk", "desk.test"]
        with open(self.folder / f"{name}.log", "a") as log:
            part = subprocess.Popen([*words, "--record", self.folder / name, *options],
                                    stdout=log, stderr=log, start_new_session=True)
        self.addCleanup(self.cut_power, part)
        return part

    def cut_power(self, part: subprocess.Popen[bytes]) -> None:
        if part.poll() is None:
            os.killpg(part.pid, signal.SIGKILL)
        part.wait()

    def start_all(self, *options: str) -> dict[str, subprocess.Popen[bytes]]:
        self.at = int(time.time()) + SECONDS_TO_START
        return {name: self.start_part(name, *options) for name in MACHINES}

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(0, self.at + seconds - time.time()))

    def finish(self, parts: dict[str, subprocess.Popen[bytes]]) -> None:
        for part in parts.values():
            self.assertEqual(part.wait(PATIENCE_SECONDS), 0, self.last_words())
        shutil.rmtree(self.spread.parent)

    def verdict(self, names: list[str], statuses: tuple[int, ...] = (HELD, LATE)) -> Any:
        file = self.folder / "report.json"
        folders = [self.folder / name for name in names]
        self.run_vplc("verify", *folders, "--report", file, statuses=statuses)
        return json.loads(file.read_text())

    def expect_all_checked(self, report: Any) -> None:
        self.assertEqual(report["scans_checked"], report["scans"])
        self.assertGreater(min(report["reads_checked"], report["writes_checked"]), 0)

    def test_the_folders_tell_the_faults_and_what_the_network_did(self) -> None:
        script = ["1s:freeze:host02:300ms", "1.1s:kill:host03:2s", "5s:isolate:host01:1s",
                  "12s:power:all:1s"]
        parts = self.start_all("--duration", "25s", *(f"--fault={fault}" for fault in script))
        self.sleep_until(8)
        port = "ip link set field1"
        self.shell(self.switch, f"{port} nomaster; sleep 1; {port} master lan")
        self.finish(parts)

        report = self.verdict(list(MACHINES), statuses=(LATE,))
        self.expect_all_checked(report)
        start_up, *faults = report["faults"]
        # Two machines strike these a tenth of a second apart, so a stall can swap them.
        faults[:2] = sorted(faults[:2], key=lambda each: each["kind"])
        self.assertEqual([f"{each['kind']}:{each['target']}" for each in faults],
                         [":".join(fault.split(":")[1:3]) for fault in script])
        # Each machine's monotonic clock is at least 1,000 s from any other's.
        self.assertAlmostEqual(faults[1]["from_s"] - start_up["until_s"], 1.1, delta=5)
        self.assertEqual(report["controllers_lost"], 6)
        self.assertGreaterEqual(report["probes"]["network_pauses"]["ms_max"], 900)
        self.assertIn("field1", report["probes"]["network_pauses"]["longest"][0]["where"])
        for period in report["periods"]:
            self.assertGreaterEqual(period["misses_in_network_pauses"], period["couplers"])
            self.assertGreaterEqual(period["excused_misses"], period["couplers"])
            self.assertIn("the network paused", period["worst_gaps"][0]["pause"])

        partial = self.verdict([name for name in MACHINES if name != "desk"], statuses=(BROKEN,))
        self.assertIn("no folder is that of the machine 10.9.0.6", partial["complaints"])

    def test_machines_that_lose_power_go_on_with_the_same_command(self) -> None:
        options = ["--duration", "20s", "--fault", "1s:wipe:host01:1s"]
        parts = self.start_all(*options)
        self.sleep_until(5)
        for host in HOSTS:
            self.cut_power(parts[host])
        self.wait_for(lambda: not self.hosts_left(), "the hosts to die with their machines")
        self.sleep_until(7)
        parts.update({host: self.start_part(host, *options) for host in HOSTS})
        self.finish(parts)

        report = self.verdict(list(MACHINES))
        self.expect_all_checked(report)
        self.assertEqual([each["kind"] for each in report["faults"]], ["start-up", "wipe", "power"])
        self.assertEqual(report["controllers_lost"], 6)
        self.assertLess(report["probes"]["network_pauses"]["ms_max"], 1500, "it was no pause")

    def test_a_rolling_restart_takes_one_host_at_a_time(self) -> None:
        parts = self.start_all("--duration", "30s", "--rolling-restart")
        self.finish(parts)

        self.expect_all_checked(self.verdict(list(MACHINES)))
        turns = []
        for host in HOSTS:
            log = (self.folder / f"{host}.log").read_text()
            (ended, took), = re.findall(rf"([\d.]+) s  {host} drained in (\d+) ms", log)
            turns.append((float(ended) - int(took) / 1000, float(ended)))
            own_log = (self.folder / host / "logs" / f"host-{host}.log").read_text()
            self.assertEqual(own_log.count("event=started"), 2)
        for (_, ended), (began, _) in zip(turns, turns[1:]):
            self.assertLess(ended, began + 0.02)

    def hosts_left(self) -> bool:
        sought = f"host\0{self.spread}\0".encode()
        return any(sought in line_of(file) for file in pathlib.Path("/proc").glob("[0-9]*/cmdline"))

    def test_mistakes_are_refused_before_anything_starts(self) -> None:
        def refusal(*options: str) -> str:
            self.assertEqual(self.start_part("field1", *options).wait(PATIENCE_SECONDS), BAD_INPUT)
            self.assertFalse((self.folder / "field1").exists())
            return (self.folder / "field1.log").read_text()

        self.at = int(time.time()) - 100
        self.assertIn("s ago", refusal())
        self.assertIn("needs 2s of --duration", refusal("--kills", "31"))
        self.assertIn("would end after the drill", refusal("--fault", "59s:kill:host01:2s"))
        self.assertIn("does not go with", refusal("--deploys", "1"))
        self.shell(self.machines["field1"],
                   "ip addr flush dev eth0; ip addr add 10.9.0.99 dev eth0")
        self.assertIn("has the address of no host", refusal())


def line_of(file: pathlib.Path) -> bytes:
    try:
        return file.read_bytes()
    except OSError:
        return b""
