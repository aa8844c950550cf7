"""What the page says wrongly, as expected failures."""

import signal
import time

from known_bug import known_bug
from page_case import ALL_IS_WELL, PageCase
from plant_case import PlantCase, own_network

PROGRAM = """PROGRAM P VAR In AT %ID0 : UDINT; Out AT %QD0 : UDINT; END_VAR
Out := Out + 1;
END_PROGRAM"""
DEVICE = """period = "200ms"
[[controller.device]]
name = "motor"
watchdog = "3s"
[controller.device.modbus]
address = "{}:5020"
read = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
write = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
watchdog_register = "none"
"""


class StockDeviceTest(PageCase):
    """The controller's only I/O is a Modbus device that has no watchdog of its own."""

    def write_plant(self):
        self.device_ip = own_network(self.folder) + "50"
        self.write_small_plant(PROGRAM, DEVICE.format(self.device_ip))

    def setUp(self):
        super().setUp()
        self.device, _ = self.start_script("modbus_device.py", self.device_ip, "5020", "0")
        self.up()
        self.visit("host1", f"token={self.token('operate')}")
        self.wait_for_text("#headline", ALL_IS_WELL)

    def test_a_stock_device_is_among_the_couplers(self):
        self.click(".cell")
        self.wait_for_text("#couplers-note", r"\d+ of \d+ heard")
        with known_bug("page-leaves-out-stock-devices", "'motor' not found"):
            self.assertIn("motor", " ".join(self.texts("#couplers tr")))

    def test_a_silent_device_is_told_truly(self):
        self.device.send_signal(signal.SIGSTOP)
        self.addCleanup(self.device.send_signal, signal.SIGCONT)
        self.wait_for_text("#attention .trouble", "does not reach|cannot reach")
        with known_bug("page-advises-draining-sound-hosts", "'vplc drain' unexpectedly"):
            self.assertNotIn("vplc drain", " ".join(self.texts("#attention code")))

        self.click(".cell")
        self.wait_for_text("#own-advice", "may still be moving")
        self.click('#actions [data-key="stop"]')
        self.click("#confirm")
        self.wait_for_text("#outcome", "MAY STILL BE ON")
        with known_bug("page-shows-an-unsafe-stop-as-a-success", "no alarm's colour"):
            self.assertTrue(self.texts("#outcome.alarm"), "the outcome has no alarm's colour")

        self.wait_for_text("#own-advice", "may still be moving.*Somebody has stopped")
        with known_bug("page-calls-unknown-outputs-safe", "'outputs are safe' unexpectedly"):
            self.assertNotIn("outputs are safe", " ".join(self.texts("#own-advice")))


class MachinesTest(PageCase):
    size = ["--hosts", "3", "--controllers", "200ms=1", "--couplers", "3"]

    def test_the_pictures_of_a_lost_controller_are_not_live(self):
        self.up("--demo")
        self.visit("host01", f"token={self.token('read')}")
        self.wait_for_text("#machines-line", "^Live")
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in self.addresses:
                self.signal_host(host, number)
        self.wait_for_state("lost")
        self.wait_for_text("#attention .trouble", "No copy is left running")
        with known_bug("page-calls-old-pictures-live", "'Live' unexpectedly"):
            self.assertNotIn("Live", " ".join(self.texts("#machines-line")))


class SlowControllerTest(PageCase):
    size = ["--hosts", "3", "--controllers", "5s=1", "--couplers", "3"]

    def write_plant(self):
        PlantCase.write_plant(self)  # With the default watchdog, which suits the period.

    def test_the_tags_come_within_a_period_and_a_half(self):
        self.up()
        self.visit("host01", f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)
        began = time.monotonic()
        self.click(".cell")
        self.wait_for_text("#tags .value", ".")
        with known_bug("page-is-slow-at-long-periods", "not less than"):
            self.assertLess(time.monotonic() - began, 7.5)


class ShutdownTest(PageCase):
    def write_plant(self):
        self.write_small_plant("PROGRAM P VAR N : DINT; END_VAR N := N + 1; END_PROGRAM",
                               'period = "200ms"\n')

    def test_lines_that_were_shut_down_are_not_said_to_run(self):
        self.up()
        self.visit("host1", f"token={self.token('read')}")
        self.wait_for_text("#headline", ALL_IS_WELL)
        self.run_vplc("shutdown", self.plant)
        self.wait_for_text("#attention .trouble", "No host answers")
        with known_bug("page-has-small-faults", "'may still be running' unexpectedly"):
            self.assertNotIn("may still be running", " ".join(self.texts("#attention .trouble")))
