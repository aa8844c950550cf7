"""`vplc drill`: its report, and what it leaves behind."""

import csv
import json
import os
import signal
import subprocess
import time
import unittest

from plant_case import LATE, VPLC, PlantCase


class NoStandbyTest(PlantCase):
    size = ["--hosts", "2", "--controllers", "40ms=2", "--couplers", "2", "--standbys", "0"]

    def test_each_kill_trips_couplers_and_the_drill_resumes_what_it_killed(self):
        file = self.folder / "report.json"
        options = ["--duration", "3s", "--kills", "2", "--report", file]
        self.run_vplc("drill", self.plant, *options, statuses=(1, LATE))
        report = json.loads(file.read_text())
        self.assertEqual(report["complaints"], [])
        self.assertEqual(len(report["kills"]), 2)
        self.assertGreaterEqual(report["safe_trips"], 2)
        self.assertGreaterEqual(report["controllers_lost"], 1)


class DrillTest(PlantCase):
    def test_kills_lose_nothing_and_leave_the_plants_own_data_alone(self):
        report = self.drill("--duration", "4s", "--kills", "2")
        self.assertEqual(len(report["kills"]), 2)
        self.assertGreater(report["takeovers"], 0)
        self.assertGreater(report["client_writes"], 0)
        self.assertGreater(report["replication_bytes"], 0)
        self.assertEqual([period["period_ms"] for period in report["periods"]], [40, 100])
        self.assertEqual(report["controllers_lost"], 0)
        for period in report["periods"]:
            for key in ("overhead_kernel_us", "overhead_own_us", "program_us", "floor_us"):
                self.assertGreater(period[key], 0, key)
            self.assertGreater(period["datagrams_sent_per_scan"], 1)
            self.assertLessEqual(period["misses_outside_machine_stops"], period["misses"])
        self.assertFalse((self.folder / "data").exists())

    def test_deploys_with_a_kill_in_each_are_followed_live_and_from_the_recording(self):
        record = self.folder / "record"
        report = self.drill("--duration", "3s", "--deploys", "2", "--record", record)
        self.assertEqual(report["program_changes"], 2 * len(self.controllers))
        self.assertEqual([fault["kind"] for fault in report["faults"]].count("kill"), 2)
        self.assertFalse((self.folder / "revisions").exists())
        self.assertEqual(self.verify(record)["program_changes"], report["program_changes"])

    def test_what_comes_and_goes_is_followed_live_and_from_the_recording(self):
        record = self.folder / "record"
        keys = {file: file.read_text() for file in self.folder.glob("keys/*")}
        options = ["--duration", "3s", "--reshapes", "1", "--deploys", "1", "--record", record]
        for report in (self.drill(*options), self.verify(record)):
            checked = sum(period["controllers"] for period in report["periods"])
            self.assertEqual(checked, len(self.controllers) + 1)
            self.assertEqual(report["coupler_changes"], 2)
            self.assertEqual(report["holes"], [])
            self.assertIn(50, [period["period_ms"] for period in report["periods"]])
        trace = self.trace(record)
        cycles = {
            coupler: {int(row["cycle"]) for row in rows if row["event"] == "applied"}
            for (controller, coupler), rows in trace.items()
            if controller == "added-by-drill-1"
        }
        guest = cycles.pop("coupler-by-drill")
        self.assertTrue(guest)
        (replaced,) = [each for each in cycles.values() if not each & guest]
        self.assertLess(min(replaced), min(guest))
        self.assertGreater(max(replaced), max(guest))
        self.assertFalse((self.folder / "revisions").exists())
        self.assertEqual({file: file.read_text() for file in keys}, keys)

    def test_any_signal_leaves_no_process_behind(self):
        for number in (signal.SIGINT, signal.SIGKILL):
            with self.subTest(number):
                drill = self.start("drill", self.plant, "--fault", "0s:kill:host01")
                self.wait_for(
                    lambda: sum(host["up"] for host in self.status()["hosts"].values()) == 3
                    and len(self.processes()) == 6,
                    "the kill",
                )
                drill.send_signal(number)
                self.assertNotEqual(drill.wait(), 0)
                self.wait_for(lambda: not self.processes(), "all processes to end")

    def test_a_drill_that_did_not_go_as_asked_never_says_held(self):
        file, page = self.folder / "report.json", self.folder / "report.html"
        for victim, complaint in (("drill", "interrupted"), ("host", "died unasked")):
            with self.subTest(victim):
                file.write_text('{"verdict": "held"}')
                duration = "60s" if victim == "drill" else "3s"
                words = ["drill", self.plant, "--duration", duration, "--report", file]
                with subprocess.Popen(
                    [VPLC, *words, "--html", page], stdout=subprocess.PIPE, text=True
                ) as drill:
                    next(line for line in drill.stdout if "Measuring" in line)
                    earlier = file.read_text()
                    if victim == "drill":
                        drill.send_signal(signal.SIGINT)
                    else:
                        self.signal_host("host01", signal.SIGKILL)
                    text = drill.stdout.read()
                self.assertEqual((drill.returncode, earlier), (1, ""))
                self.assertEqual(json.loads(file.read_text())["verdict"], "broken")
                for form in (text, file.read_text(), page.read_text()):
                    self.assertIn(complaint, form)
                    self.assertNotIn("promise held", form)

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 3, "a canary needs three CPUs")
    def test_a_canary_sees_a_stop_of_all_its_threads(self):
        cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))
        words = [VPLC, "canary", "--cpus", cpus, "--shortest", "100ms"]
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as canary:
            self.addCleanup(canary.kill)
            self.wait_for(lambda: len(os.listdir(f"/proc/{canary.pid}/task")) >= 4, "its threads")
            time.sleep(0.5)
            canary.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            during = time.monotonic_ns()
            canary.send_signal(signal.SIGCONT)
            canary.send_signal(signal.SIGINT)
            stops = [map(int, row.values()) for row in csv.DictReader(canary.stdout)]
        self.assertEqual(sum(start < during < start + length for start, length in stops), 1)

    def test_bad_input_is_refused_before_anything_starts(self):
        for options in (
            ["--fault", "1s:kill:nobody"],
            ["--duration", "2s", "--fault", "3s:kill:host01"],
            ["--report", self.folder / "missing" / "report.json"],
        ):
            self.run_vplc("drill", self.plant, *options, statuses=(2,))
