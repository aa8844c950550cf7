"""The primary's question whether a multicast adapter's connection is open gets no answer."""

import signal
import time

from adapter_line import adapter_table
from devices import test_firewall, test_overheard
from stock_line import StockLine, disorder_in


class RollCall(test_firewall.Firewall):
    quirks = "multicast hangs-up"
    period_ms = 100
    watchdog_ms = 1500

    def describe_controllers(self):
        return (StockLine.describe_controllers(self).split("[[controller.device]]")[0]
                + adapter_table("motor", 0, keys="status_at = 100",
                                connection=test_overheard.MULTICAST)
                + adapter_table("valves", 1))

    def filter_cabinet(self, rule):
        self.machines["cabinet"] = self.cabinet
        self.filter("cabinet", "input", f"ip daddr 198.18.1.60 {rule}")

    def test_a_full_tcp_table_is_an_alarm_and_only_silence_is_a_trip(self):
        self.wait_for_scans()
        self.filter_cabinet("tcp dport 44818 drop")
        self.wait_for(lambda: "it has no TCP session free" in self.alarms(), "the alarm")
        self.wait_for_scans(20)
        self.assertEqual(disorder_in(self.logs["motor"]()), [])
        self.nft("cabinet", "delete table ip wall")
        self.wait_for(lambda: "it has no TCP session free" not in self.alarms(), "its end")
        self.filter_cabinet("drop")
        self.wait_for(lambda: self.status_of("line").get("silent_couplers"), "the trip")

    def test_a_connection_whose_grant_was_lost_proves_no_safe_values(self):
        self.wait_for_scans()
        before = len(self.motor_events())
        self.motor.send_signal(signal.SIGUSR2)
        self.wait_for(lambda: "opened" in str(self.motor_events()[before:]), "a new connection")
        opened = next(each for each in self.motor_events()[before:] if each["event"] == "opened")
        # A connection that gets no packet lasts 10 s.
        while True:
            stop = self.run_vplc("stop", self.plant, "line", statuses=(0, 1, 3))
            if time.monotonic() > opened["time"] + 10:
                break
            self.assertIn("MAY STILL BE ON", stop.stdout + stop.stderr)
