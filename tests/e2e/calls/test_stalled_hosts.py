"""A command waits for hosts that stall for a moment."""

import threading

from calls.test_order import OrderCase


class StalledHostsTest(OrderCase):
    def write_plant(self):
        super().write_plant()
        self.plant.write_text(self.plant.read_text().replace('"50ms"', '"2s"'))

    def passes_a_stall(self, hosts, command):
        thaws = [self.freeze(host) for host in hosts]
        timer = threading.Timer(1.2, lambda: [thaw() for thaw in thaws])
        timer.start()
        self.addCleanup(timer.join)
        passes = command()
        timer.join()
        return passes

    def test_a_drain_and_a_reset_are_made(self):
        def resets():
            return self.try_vplc("reset", self.plant).returncode == 0

        def drains():
            return self.try_vplc("drain", self.plant, "host1").returncode == 0

        self.up()
        self.wait_for(lambda: self.passes_a_stall(["host1", "host2", "host3"], resets), "a reset")
        self.wait_for(lambda: self.passes_a_stall(["host2", "host3"], drains), "a drain")
