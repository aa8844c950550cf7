"""A panel's host stalls while it compares its clock with the primary's."""

import time

from calls.test_order import PANEL_START, PANEL_STOP, OrderCase


class StalledRelayTest(OrderCase):
    def write_plant(self):
        super().write_plant()
        self.plant.write_text(self.plant.read_text().replace('"50ms"', '"2s"'))

    def test_a_start_on_a_connection_from_after_the_stop_is_not_taken_for_older(self):
        def is_dropped():
            primary, relay = self.primary_of("line"), self.others()[0]
            if not self.is_made(self.panel(relay, "101"), PANEL_STOP):
                return False
            panel = self.panel(relay, "101")
            # The primary's answer, by which the relay compares their clocks, waits in the relay.
            thaw_primary = self.freeze(primary)
            panel.sendall(PANEL_START)
            time.sleep(0.1)
            thaw_relay = self.freeze(relay)
            thaw_primary()
            time.sleep(0.4)
            thaw_relay()
            return panel.recv(100) == b""

        self.up()
        self.assertFalse(any(is_dropped() for _ in range(30)), "it seemed older than the stop")
