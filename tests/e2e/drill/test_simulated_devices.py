"""A generated plant of stock devices is run and judged by what its simulated devices saw."""

import json
import socket
import struct
import tomllib
import unittest

from drill.test_ethernet import HAS_RIGHTS
from plant_case import PlantCase


class StockCase(PlantCase):
    io = ""

    def write_plant(self):
        self.run_vplc("generate", self.folder, "--io", self.io, "--hosts", "3", "--controllers",
                      "50ms=2,100ms=1", "--couplers", "3")

    def drill_a_death(self, *options):
        report = self.drill("--duration", "3s", "--fault", "500ms:kill:host01:1s", *options)
        self.assertGreater(report["takeovers"], 0)
        self.assertEqual(report["stock_devices"], 9)
        for figure in ("outputs_checked", "tallies_checked", "host_device_threads_us_per_exchange"):
            self.assertGreater(report[figure], 0, figure)
        for period in report["periods"]:
            self.assertGreater(period["gap_max_periods"], 1)
            self.assertGreater(period["input_age_max_periods"], 0)


class Adapters(StockCase):
    io = "enip"

    @unittest.skipUnless(HAS_RIGHTS, "network namespaces need root")
    def test_a_death_on_ethernet(self):
        self.drill_a_death("--ethernet")

    def test_adapters_that_no_host_drives_trip_by_themselves(self):
        record = self.folder / "record"
        report = self.drill("--duration", "1s", "--fault", "0s:power:all:2500ms",
                            "--record", record)
        self.assertEqual(sum(each["excused_trips"] for each in report["periods"]), 9)
        couplers = self.trace(record)
        self.assertEqual(len(couplers), 9)
        for rows in couplers.values():
            self.assertIn("applied safe", " ".join(row["event"] for row in rows))


class ModbusUnits(StockCase):
    io = "modbus"

    def test_a_death(self):
        self.drill_a_death()

    def test_a_strangers_write_is_a_wrong_output_though_no_host_knows_of_it(self):
        record, report = self.folder / "record", self.folder / "report.json"
        plant = self.up("--record", record)
        device = tomllib.loads(self.plant.read_text())["controller"][0]["device"][0]["modbus"]
        count = device["write"][0]["count"]
        ip, port = device["address"].split(":")
        with socket.create_connection((ip, int(port))) as stranger:
            head = struct.pack(">HHHBBHHB", 1, 0, 7 + 2 * count, 1, 16, 0, count, 2 * count)
            stranger.sendall(head + b"\x7f" * 2 * count)
            self.assertEqual(stranger.recv(12)[7], 16)
        name = self.controllers[0]
        cycle = self.status_of(name)["cycle"]
        self.wait_for(lambda: self.status_of(name)["cycle"] > cycle + 2, "further scans")
        self.assertEqual(self.interrupt(plant), 0)
        done = self.run_vplc("verify", record, "--report", report, statuses=(1,))
        self.assertIn("head took 7f7f", done.stdout)
        self.assertEqual(json.loads(report.read_text())["wrong_outputs"], 1)
