"""Hosts that are cut from many adapters."""

import unittest

from drill.test_ethernet import HAS_RIGHTS
from plant_case import PlantCase


@unittest.skipUnless(HAS_RIGHTS, "network namespaces need root")
class CutFromAdapters(PlantCase):
    size = ["--io", "enip", "--hosts", "3", "--controllers", "20ms=24", "--couplers", "5"]

    def test_cuts_in_turn_trip_nothing_and_take_few_connections(self):
        cuts = [f"--fault={500 + 3010 * each}ms:cut-field:host0{1 + each}:1500ms"
                for each in range(3)]
        report = self.drill("--ethernet", "--duration", "9s", *cuts)
        self.assertEqual(report["safe_trips"], 0)
        # Each of the 24 controllers has a host that must pass 100 tests to come back.
        self.assertLess(report["device_connections_per_second"] * 9, 24 * 100 / 2)
