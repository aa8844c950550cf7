"""Open bugs of stock devices whose controller changes hosts."""

import unittest

from adapter_line import AdapterLine
from drill.test_ethernet import HAS_RIGHTS
from known_bug import known_bug
from plant_case import PlantCase
from stock_line import disorder_in


class OwnAddress(AdapterLine):
    originator = "host"
    watchdog_ms = 3000

    def test_a_drain_trips_nothing(self):
        self.drain_the_motors_writer()
        with known_bug("hosts-own-address-trips-adapters", "went safe"):
            self.assertEqual(disorder_in(self.logs["motor"]()), [])


@unittest.skipUnless(HAS_RIGHTS, "network namespaces need root")
class CutFromStations(PlantCase):
    size = ["--io", "profinet", "--hosts", "3", "--controllers", "50ms=24", "--couplers", "5"]

    def test_cuts_cost_at_most_three_periods_and_no_trip(self):
        # The gap depends on when in a period the cut comes, and each controller has its own phase.
        cuts = [f"--fault={500 + 3010 * each}ms:cut-field:host0{1 + each}:1500ms"
                for each in range(3)]
        with known_bug("cut-from-devices-passes-three-periods", "not less than or equal to 3"):
            # Now and then all three stay within three periods.
            for _ in range(8):
                report = self.drill("--duration", "9s", *cuts)
                # Each cut comes while the host of the one before proves its paths.
                self.assertEqual(report["safe_trips"], 0)
                self.assertLessEqual(report["periods"][0]["gap_max_periods"], 3)
