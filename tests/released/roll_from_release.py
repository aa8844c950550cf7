"""Upgrades a running plant host by host, from the program that $RELEASED names to $VPLC."""

import os
import signal
import subprocess
import time
import tomllib
import unittest

from plant_case import PATIENCE_SECONDS, PlantCase

RELEASED = os.environ["RELEASED"]
STRETCH = os.environ.get("STRETCH", "1")
# Other tenants can stall any thread for as long as they like.
SHARED_MACHINE = "CI" in os.environ


class RollFromRelease(PlantCase):
    upgraded: frozenset[str] = frozenset()

    def write_plant(self) -> None:
        """The release writes it, since it does not know every key of this build."""
        words = [RELEASED, "generate", self.folder, *self.size, "--stretch", STRETCH]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)

    def start_released(self, *words):
        return self.start(*words, program=RELEASED, log_name="released.log")

    def deploy_with_release(self):
        program = self.folder / "programs" / "utility.st"
        program.write_text(program.read_text().replace("/ 16, 300", "/ 8, 300"))
        said = subprocess.check_output([RELEASED, "deploy", self.plant], text=True)
        self.assertIn("Running controllers changed: 3", said)

    def assert_no_deploy_while_any_is_released(self, hosts: set[str]) -> None:
        """The release's hosts would misread what this build records."""
        revisions = sorted(self.folder.glob("revisions/*.json"))
        said = self.run_vplc("deploy", self.plant, "--rollback", statuses=(1,)).stderr
        self.assertIn(f"Upgrade them first: {', '.join(sorted(hosts - self.upgraded))}\n", said)
        self.assertEqual(sorted(self.folder.glob("revisions/*.json")), revisions)

    def remove_log_that_the_release_refuses(self, host):
        log = self.folder / "data" / host / "retained.log"
        before = log.read_bytes()
        done = subprocess.run([RELEASED, "host", self.plant, host], capture_output=True, text=True,
                              timeout=PATIENCE_SECONDS)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("written in format", done.stderr)
        self.assertEqual(log.read_bytes(), before)
        log.unlink()

    def replace(self, name, process, start, *options):
        """As docs/operations.md patches a server. Returns the new process."""
        self.run_vplc("drain", self.plant, name)
        process.terminate()
        self.assertEqual(process.wait(PATIENCE_SECONDS), 0)
        if start != self.start:
            self.remove_log_that_the_release_refuses(name)
        process = start("host", self.plant, name, *options)
        self.upgraded = self.upgraded | {name} if start == self.start else self.upgraded - {name}
        self.wait_until_whole()
        self.run_vplc("drain", self.plant, name, "--undo")
        self.wait_for(lambda: self.owns_a_controller(name), f"a primary on {name}")
        self.wait_until_whole()
        time.sleep(2)  # The two releases run as pairs.
        return process

    def owns_a_controller(self, host):
        return any(each["primary"] == host for each in self.status()["controllers"].values())

    def assert_on_time(self, report) -> None:
        """On a shared machine, a miss passes if the plant's threads stood still for as long."""
        self.assertEqual(report["controllers_lost"], 0)
        episodes = [each for period in report["periods"] for each in period["episodes"]]
        if not (SHARED_MACHINE and episodes):
            self.assertEqual(report["verdict"], "held", episodes)
        for period in report["periods"]:
            for each in period["episodes"]:
                stalls = each["lanes_stalled"] + each["field_threads_stalled"]
                late_ms = (each["gap_max_periods"] - 2) * period["period_ms"]
                self.assertGreater(stalls, 0, each)
                self.assertGreaterEqual(stalls * each["stall_ms_max"], late_ms, each)

    def runTest(self):
        rings, recording = self.folder / "rings", self.folder / "recording"
        record = ("--record", rings)
        description = tomllib.loads(self.plant.read_text())
        recorder = self.start("record", self.plant, rings, recording, "--test-clients")
        fields = [
            self.start_released("field", self.plant, field["name"], *record)
            for field in description["field"]
        ]
        hosts = {
            host["name"]: self.start_released("host", self.plant, host["name"], *record)
            for host in description["host"]
        }
        self.wait_until_whole()
        began = time.time()
        self.deploy_with_release()

        first = next(iter(hosts))
        for start in (self.start, self.start_released):  # An operator can turn back.
            hosts[first] = self.replace(first, hosts[first], start, *record)
            self.assert_no_deploy_while_any_is_released(set(hosts))
        for name in hosts:
            hosts[name] = self.replace(name, hosts[name], self.start, *record)

        for name in self.controllers:
            self.assertEqual(len(self.hosts_of_copies(name)), 3)
        said = self.run_vplc("deploy", self.plant, "--rollback").stdout
        self.assertIn("Running controllers changed: 3", said)
        self.interrupt(recorder)
        # A field's restart sends its outputs safe, so it comes after the recording.
        for at, field in enumerate(description["field"]):
            self.assertEqual(self.interrupt(fields[at]), 0)
            fields[at] = self.start("field", self.plant, field["name"])
        self.wait_until_whole()
        for process in [*hosts.values(), *fields]:
            process.send_signal(signal.SIGINT)
        self.assert_on_time(self.judge("verify", recording, "--from", str(began)))


if __name__ == "__main__":
    unittest.main()
