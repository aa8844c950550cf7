"""Open bugs of fields that go by another revision than their hosts."""

import subprocess
import time

from deploy.test_field_waits import RefusalCase
from devices.behind_case import BehindCase
from devices.test_safe_outputs import ON
from known_bug import known_bug
from plant_case import own_network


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


class RestartedField(RefusalCase):
    def test_a_field_that_restarts_serves_a_line_whose_hosts_refuse_the_revision(self):
        apart = self.run_despite_a_rebuild()
        self.assertEqual(self.interrupt(self.field), 0)
        self.start("field", self.plant, "field", "--revisions", apart)

        def sockets():
            ip = own_network(self.folder) + "100"
            return subprocess.check_output(["ss", "-Huan", "src", ip], text=True)

        self.wait_for(lambda: ":420" in sockets(), "the field")
        with known_bug("field-takes-a-refused-revision", "not found"):
            self.assertIn(":4201 ", sockets())
