"""Open bugs of stock devices that change fields."""

import time

from devices.behind_case import BehindCase
from devices.test_safe_outputs import ON
from known_bug import known_bug


class DeadField(BehindCase):
    def test_a_field_that_died_leaves_a_moved_device_alone(self):
        # As another field has set them.
        self.device.blocks, self.device.fed = list(ON), time.monotonic()
        self.start_cut_off()
        self.wait_for(lambda: self.try_vplc("coupler", self.plant, "line", "on").returncode == 0,
                      "the field")
        self.assertEqual(self.interrupt(self.field), 0)
        with known_bug("outdated-field-drops-outputs", "255"):
            self.assertEqual(self.device.outputs(), ON)
