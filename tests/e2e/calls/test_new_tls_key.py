"""The TLS key is replaced while the plant runs."""

import shutil
import signal

from calls.test_order import PANEL_STOP, OrderCase


class NewKeyTest(OrderCase):
    def setUp(self):
        super().setUp()
        self.make_tls_key()
        self.up()

    def test_a_line_can_be_stopped_while_the_tls_key_is_being_replaced(self):
        self.make_tls_key()
        stop = self.try_vplc("stop", self.plant, "line")
        self.assertIn("Stopped", stop.stdout, stop.stderr)

    def test_a_client_with_the_old_certificate_is_served_too(self):
        desk = self.folder / "desk"
        shutil.copytree(self.folder / "keys", desk / "keys")
        for file in self.plant, self.folder / "line.st":
            shutil.copy(file, desk)
        self.make_tls_key()
        self.run_vplc("stop", self.plant, "line")
        self.run_vplc("read", desk / self.plant.name, "line", "Run")

    def test_a_host_that_has_restarted_passes_a_panels_stop_to_one_that_has_not(self):
        def stops():
            try:
                return self.is_made(self.panel(host, "101"), PANEL_STOP)
            except OSError:
                return False

        host = self.others()[0]
        self.make_tls_key()
        self.signal_host(host, signal.SIGKILL)
        self.start("host", self.plant, host)
        self.wait_for(stops, "a panel's stop")
