"""A field that has died, and starts again with no word of where its devices belong."""

import time

from devices.behind_case import BehindCase
from devices.test_safe_outputs import OFF, ON


class DeadField(BehindCase):
    def setUp(self) -> None:
        super().setUp()
        self.edit('name = "valves"\n', 'name = "valves"\nown_watchdog = "2s"\n')
        # As another field has set them.
        self.device.blocks, self.device.fed = list(ON), time.monotonic()

    def test_it_leaves_a_device_with_a_watchdog_alone_until_it_reads_the_revisions(self):
        self.start_cut_off()
        self.wait_for(lambda: self.try_vplc("coupler", self.plant, "line", "on").returncode == 0,
                      "the field")
        self.assertEqual(self.interrupt(self.field), 0)
        self.assertEqual(self.device.outputs(), ON)
        self.start("field", self.plant, "field")
        self.wait_for(lambda: self.device.outputs() == OFF, "safe outputs")

    def test_it_drives_that_device_once_its_primary_claims_it(self):
        self.device.blocks = list(OFF)
        self.start_field_without_etcd()
