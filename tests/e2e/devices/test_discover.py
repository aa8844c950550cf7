"""`vplc discover` lists simulated PROFINET stations, and names them."""

import socket
import unittest

from drill.test_ethernet import HAS_RIGHTS
from plant_case import PlantCase


@unittest.skipUnless(HAS_RIGHTS and socket.if_nameindex()[1:] == [],
                     "raw frames need root, and a network namespace of the test's own")
class Discover(PlantCase):
    def write_plant(self):
        self.run_vplc("generate", self.folder, "--io", "profinet", "--hosts", "3", "--controllers",
                      "50ms=2", "--couplers", "2")

    def discover(self, *options, status=0):
        done = self.run_vplc("discover", "lo", "--wait", "400ms", *options, statuses=(status,))
        return done.stdout if status == 0 else done.stderr

    def stations(self):
        rows = [line.split() for line in self.discover().splitlines()[1:]]
        return {row[0]: row[1:] for row in rows}

    def test_stations_are_listed_and_named(self):
        self.assertIn("No PROFINET station answered on lo", self.discover())
        self.start("devices", self.plant)
        self.wait_for(lambda: len(self.stations()) == 4, "the stations")
        mac, *rest = self.stations()["station-1"]
        self.assertEqual(rest[:4], ["-", "0xFFFE", "0x0001", "vplc"])
        self.assertIn("--rename", self.discover("--mac", mac, "--name", "valves", status=1))
        self.assertIn("has the name station-2 already",
                      self.discover("--mac", mac, "--name", "station-2", "--rename", status=1))
        self.discover("--mac", mac, "--name", "valves", "--rename")
        self.assertEqual(sorted(self.stations()), ["station-2", "station-3", "station-4", "valves"])

    def test_mistakes_are_named(self):
        self.assertIn("both --name and its --mac", self.discover("--name", "valves", status=2))
        self.assertIn("small letters", self.discover("--mac", "06:00:00:00:00:01", "--name",
                                                     "Valves_1", status=2))
        self.assertIn("no station with", self.discover("--mac", "06:00:00:00:00:01", "--name", "a",
                                                       status=1))
        self.assertIn("It has lo", self.run_vplc("discover", "eth9", statuses=(2,)).stderr)
