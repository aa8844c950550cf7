"""A stop reaches another maker's coupler while the program waits for a standby."""

import signal

from calls import test_order
from plant_case import own_network

WATCHDOG_MS = "50000"


class WaitTest(test_order.OrderCase):
    def write_plant(self):
        self.write_small_plant(test_order.PROGRAM, f"""period = "200ms"
on_standby_loss = "stop"
[[controller.segment]]
address = "{own_network(self.folder)}20:4200"
couplers = [{{ name = "io", inputs = 2, outputs = 2, watchdog = "{WATCHDOG_MS}ms" }}]
""")

    def test_a_stop_makes_the_outputs_safe(self):
        _, key = (self.folder / "keys" / "field-field.key").read_text().split()
        _, events = self.start_coupler(own_network(self.folder) + "20", "4200", key, "200",
                                       WATCHDOG_MS, "2")
        for host in "host1", "host2", "host3":
            self.start("host", self.plant, host)
        self.wait_until_whole()
        self.run_vplc("drain", self.plant, "host3")
        self.make("PUT", "tags/Run", "TRUE")
        self.wait_for(lambda: events() and not events()[-1]["safe"], "the outputs")
        (standby,) = {"host1", "host2"} - {self.primary_of("line")}
        self.signal_host(standby, signal.SIGKILL)
        self.wait_for(lambda: "Stopped" in str(self.try_vplc("stop", self.plant, "line")), "a stop")
        self.assertTrue(events()[-1]["safe"], "the motor is still on")
