"""A drain after an adapter has paused its inputs, for all hosts alike."""

import subprocess
import time

from adapter_line import AdapterLine, adapter_table
from stock_line import HOSTS, StockLine


class PausingAdapter(AdapterLine):
    period_ms = 100
    watchdog_ms = 600

    def describe_controllers(self):
        return (StockLine.describe_controllers(self).split("[[controller.device]]")[0]
                + adapter_table("motor", 0, keys="status_at = 100")
                + adapter_table("valves", 1, keys="status_at = 101"))

    def pause_inputs(self):
        nft = [*self.switch.enter, "nft"]
        subprocess.run([*nft, "table bridge pause { chain pause {",
                        "type filter hook forward priority 0;",
                        "ip saddr 198.18.1.60 udp dport 2222 drop; }; }"], check=True)
        time.sleep(0.9)
        subprocess.run([*nft, "delete table bridge pause"], check=True)
        self.wait_until_whole()

    def test_a_drain_ends_soon_among_sound_hosts(self):
        pair = self.hosts_of_copies("line")
        (third,) = set(HOSTS) - set(pair)
        for _ in range(6):
            self.pause_inputs()
        first, second = sorted(pair, key=lambda host: host == self.primary_of("line"))
        # Each cut outlasts a routine test of the ways.
        with self.cut_from_devices(first):
            time.sleep(3)
            with self.cut_from_devices(second):
                time.sleep(3)
        time.sleep(2.5)
        self.wait_until_whole()
        self.run_vplc("drain", self.plant, third, "--timeout", "10s")
