"""With more than four adapters, most tests of the paths to them are pings."""

import subprocess

from adapter_line import adapter_table
from devices.test_firewall import Firewall
from stock_line import HOSTS, disorder_in

ADAPTERS = 6


class Pings(Firewall):
    def describe_controllers(self):
        return super().describe_controllers() + "".join(
            adapter_table(f"more{place}", place) for place in range(2, ADAPTERS))

    def start_devices(self):
        super().start_devices()
        for place in range(2, ADAPTERS):
            self.start_adapter(place)

    def counted(self, machine, protocol, name):
        """By its kernel."""
        text = subprocess.check_output([*machine.enter, "cat", "/proc/net/snmp"], text=True)
        names, values = (row.split() for row in text.splitlines() if row.startswith(protocol + ":"))
        return int(values[names.index(name)])

    def pings(self):
        """Those of tests. The first primary sends many more, for another purpose."""
        return sum(self.counted(self.machines[host], "Icmp", "OutEchos") for host in HOSTS[1:])

    def connections(self):
        return self.counted(self.cabinet, "Tcp", "PassiveOpens")

    def test_they_spare_connections_and_still_find_a_cut_and_a_closed_port(self):
        self.reset_motor()

        def most_are_pings():
            pings, connections = self.pings(), self.connections()
            self.wait_for(lambda: self.pings() >= pings + 16, "two rounds of tests")
            # Each connection has a ping beside it.
            return self.connections() - connections < (self.pings() - pings) * 3 / 4

        self.wait_for(most_are_pings, "tests with no connection")
        primary = self.primary_of("line")
        with self.cut_from_devices(primary):
            self.wait_for(lambda: self.writer() != primary, "another writer")
            self.wait_for_scans()
        self.wait_until_whole()
        _, standby = self.hosts_of_copies("line")
        self.wait_for(lambda: "take it over" not in self.alarms(), "the cut's alarms to end")
        self.filter(standby, "output", "tcp dport 44818 drop")
        self.wait_for(lambda: "could not take it over; its log has 1 more" in self.alarms(),
                      "an alarm that names five adapters and counts the last")
        for log in self.logs.values():
            self.assertEqual(disorder_in(log()), [])

    def test_a_firewall_that_begins_to_drop_them_costs_no_protection(self):
        self.reset_motor()
        self.wait_for(lambda: self.pings() >= 4 * ADAPTERS, "an answer from each adapter")
        for host in HOSTS:
            self.filter(host, "output", "icmp type echo-request drop")
        goal = self.connections() + 3 * ADAPTERS

        def have_connected():
            self.assertNotIn("cannot reach", self.alarms())
            return self.connections() >= goal

        self.wait_for(have_connected, "tests by connection")
