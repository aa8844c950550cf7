"""A generated plant of stock devices is run and judged by what its simulated devices saw."""

import json
import socket
import struct
import subprocess
import tomllib
import unittest

from drill.test_ethernet import HAS_RIGHTS
from plant_case import PATIENCE_SECONDS, VPLC, PlantCase


class StockCase(PlantCase):
    io = ""
    size_in_hosts = 3

    def write_plant(self):
        self.run_vplc("generate", self.folder, "--io", self.io, "--hosts", str(self.size_in_hosts),
                      "--controllers", "50ms=2,100ms=1", "--couplers", "3")

    def drill_a_death(self, *options):
        report = self.drill("--duration", "3s", "--fault", "500ms:kill:host01:1s", *options)
        self.assertGreater(report["takeovers"], 0)
        self.assertEqual(report["stock_devices"], 9)
        for figure in ("outputs_checked", "tallies_checked", "host_device_threads_us_per_exchange"):
            self.assertGreater(report[figure], 0, figure)
        for period in report["periods"]:
            self.assertGreater(period["gap_max_periods"], 1)
            self.assertGreater(period["input_age_max_periods"], 0)


class TwoStandbys(StockCase):
    io = "enip"
    size_in_hosts = 4

    def test_they_are_the_default_and_outlive_the_death_of_each_host(self):
        faults = [word for number in range(4)
                  for word in ("--fault", f"{500 + 2500 * number}ms:kill:host0{number + 1}:500ms")]
        report = self.drill("--duration", "10s", *faults)
        self.assertGreater(report["takeovers"], 0)
        self.assertGreater(report["regroups"], 0)
        self.assertGreater(report["outputs_checked"], 0)


class Adapters(StockCase):
    io = "enip"

    def test_a_death(self):
        self.drill_a_death()

    @unittest.skipUnless(HAS_RIGHTS, "network namespaces need root")
    def test_a_death_on_ethernet(self):
        self.drill_a_death("--ethernet")

    def test_adapters_that_no_host_drives_trip_by_themselves(self):
        record = self.folder / "record"
        report = self.drill("--duration", "1s", "--fault", "500ms:power:all:2500ms",
                            "--record", record)
        trips = sum(" ".join(row["event"] for row in rows).count("applied safe")
                    for rows in self.trace(record).values())
        self.assertGreater(trips, 0)
        excused = sum(each["excused_trips"] for each in report["periods"])
        self.assertEqual(excused + report["safe_trips"], trips)

    def test_a_rebooted_adapter_comes_back(self):
        record = self.folder / "record"
        fault = f"500ms:reboot:{self.controllers[0]}/head:500ms"
        self.drill("--duration", "1s", "--fault", fault, "--record", record)
        events = [row["event"] for row in self.trace(record)[self.controllers[0], "head"]]
        self.assertIn("applied safe applied", " ".join(events))

    @unittest.skipUnless(HAS_RIGHTS, "network namespaces need root")
    def test_the_switch_loses_their_packets(self):
        """Its one host has no other traffic, and sends 200 packets a second."""
        self.run_vplc("generate", self.folder, "--io", "enip", "--hosts", "1", "--standbys", "0",
                      "--controllers", "50ms=1", "--couplers", "10")
        report = self.drill("--duration", "2s", "--ethernet", "--fault", "0s:loss:all:30%")
        self.assertLess(report["device_exchanges_per_second"], 175)

    def test_inputs_go_to_a_multicast_group_that_two_listeners_hear(self):
        self.start("devices", self.plant)
        device = tomllib.loads(self.plant.read_text())["controller"][0]["device"][0]
        ip = device["enip"]["address"].split(":")[0]
        session = self.enterContext(socket.socket())
        self.wait_for(lambda: session.connect_ex((ip, 44818)) == 0, "the adapter")
        session.sendall(struct.pack("<HH20xHH", 0x65, 4, 1, 0))
        handle = session.recv(28)[4:8]
        opening = bytes.fromhex("54 02 20062401 0a02") + struct.pack(
            "<8xQIIHIHBB", 1, 7, 50_000, 0x4806 + device["outputs"], 50_000,
            0x2802 + device["inputs"], 1, 4) + bytes.fromhex("2004 2497 2c96 2c64")
        session.sendall(struct.pack("<HH4s22xHIHH", 0x6F, 16 + len(opening), handle, 2, 0, 0xB2,
                                    len(opening)) + opening)
        reply = session.recv(200)
        group = reply[-12:-8]
        for _ in range(2):
            listener = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((socket.inet_ntoa(group), 2222))
            listener.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP,
                                group + socket.inet_aton("127.0.0.1"))
            listener.settimeout(PATIENCE_SECONDS)
            while (heard := listener.recvfrom(600))[1][0] != ip:
                pass
            self.assertEqual(heard[0][6:10], reply[48:52])
            self.assertEqual(len(heard[0]), 20 + device["inputs"])


@unittest.skipUnless(HAS_RIGHTS, "network namespaces need root")
class Stations(StockCase):
    io = "profinet"

    def test_a_death(self):
        self.drill_a_death()

    def test_stations_that_lose_their_power_or_their_cables_come_back(self):
        record = self.folder / "record"
        first, second = self.controllers[:2]
        self.drill("--duration", "2s", "--fault", f"500ms:reboot:{first}/head:500ms",
                   "--fault", f"500ms:dark:{second}:1s", "--record", record)
        trace = self.trace(record)
        for name in (first, second):
            self.assertIn("applied safe applied",
                          " ".join(row["event"] for row in trace[name, "head"]))

    def test_they_stay_off_a_machine_with_a_real_port_unless_it_is_named(self):
        script = ("ip link set lo up && ip link add eth0 up type veth peer name other && "
                  'exec "$0" devices "$1"')
        done = subprocess.run(["unshare", "--net", "sh", "-c", script, VPLC, self.plant],
                              capture_output=True, text=True, timeout=PATIENCE_SECONDS)
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn("needs a network of its own", done.stderr)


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
