"""One datagram for all of a controller's segments, and networks that drop it."""

import json
import pathlib
import subprocess

from drill.test_ethernet import EthernetCase
from plant_case import PlantCase
from two_networks import TwoNetworks

# The frames of the slower ones take several datagrams.
SIZE = ["--hosts", "4", "--controllers", "20ms=3,100ms=2", "--couplers", "12", "--segment", "1"]


class DrillTest(EthernetCase):
    size = [*SIZE, "--networks", "2"]

    def test_frames_are_shared_on_loopback_while_hosts_die_and_couplers_change(self):
        report = self.drill("--duration", "6s", "--kills", "1", "--reshapes", "1")
        self.assert_shared(report)

    def test_frames_are_shared_on_either_switch(self):
        self.edit(r"status_at =", 'watchdog = "3s"\nstatus_at =')
        report = self.drill("--ethernet", "--duration", "9s",
                            "--fault=0s:network:b:4s", "--fault=5s:network:a:4s")
        self.assertEqual(report["safe_trips"], 0)
        self.assert_shared(report)

    def test_a_dark_segment_is_not_kept_alive_through_its_group(self):
        fast, slow = self.controllers[0], self.controllers[-1]
        report = self.drill("--ethernet", "--duration", "5s", f"--fault=2s:dark:{fast}/head:2s",
                            f"--fault=2s:dark:{slow}:2s")
        for period in report["periods"]:
            self.assertGreater(period["excused_gap_max_ms"], 1000)

    def assert_shared(self, report):
        """Without multicast, hosts send at least as many datagrams as they get."""
        # A period that a reshape passes through has no lanes of its own, and so no costs.
        periods = {period["period_ms"]: period for period in report["periods"]}
        for period in (periods[20], periods[100]):
            received = period["datagrams_received_per_scan"]
            self.assertLess(period["datagrams_sent_per_scan"], 0.8 * received)


class FirewallTest(TwoNetworks, PlantCase):
    size = SIZE

    def setUp(self):
        super().setUp()
        text = self.plant.read_text()
        self.rewrite_plant(text.replace("status_at =", 'watchdog = "5s"\nstatus_at ='))

    def nft(self, *words):
        return subprocess.run(["nft", *words], check=True, stdout=subprocess.PIPE).stdout

    def filter(self, rule):
        self.nft("add table ip test; delete table ip test; "
                 "table ip test { chain groups { type filter hook input priority 0; "
                 f"ip daddr 239.192.0.0/14 {rule}; }}; }}")

    def wait_for_shared_frames(self):
        # The kind of message is byte 19 of the datagram.
        self.filter(f"@th,{(8 + 19) * 8},8 64 counter")
        self.wait_for(lambda: self.count("test") > 100, "shared frames")

    def count(self, table):
        rule = json.loads(self.nft("--json", "list table ip", table))["nftables"][-1]["rule"]
        return rule["expr"][-1]["counter"]["packets"]

    def alarms(self):
        return [alarm for host in self.status()["hosts"].values()
                for alarm in host.get("alarms", []) if "multicast" in alarm]

    def test_a_network_that_drops_multicast_trips_nothing_and_is_named_until_it_is_mended(self):
        # A route for multicast to take, if it were to leave loopback.
        for command in ("link add out up type veth peer name far", "link set far up",
                        "address add 198.18.0.1/24 dev out", "route add default dev out"):
            subprocess.run(["ip", *command.split()], check=True)
        self.nft("table ip leaks { chain leaving { type filter hook output priority 0; "
                 'oifname != "lo" counter; }; }')
        up = self.up("--record", self.folder / "record")
        self.wait_for_shared_frames()
        self.filter("drop")
        seen = []
        self.wait_for(lambda: seen.extend(self.alarms()) or seen, "an alarm")
        self.assertRegex(seen[0], r"does not reach line\S+/\S+ at 127\.")
        self.wait_for_shared_frames()
        self.wait_for(lambda: not self.alarms(), "the alarms to end")
        self.assertEqual(self.metric("controller_trips_total"), 0)
        self.interrupt(up)
        self.assert_never_safe(self.trace(self.folder / "record"))
        self.assertEqual(self.count("leaks"), 0)

    def test_one_of_two_networks_that_drops_it_is_named_before_the_other_fails(self):
        self.write_small_plant(
            "PROGRAM Line VAR A AT %QD0 : UDINT; END_VAR A := A + 1; END_PROGRAM\n",
            'period = "50ms"\n' + "".join(
                f'[[controller.segment]]\naddress = "{self.prefix("a")}{i}:4200"\n'
                'couplers = ["4/4"]\n' for i in (8, 9)))
        self.controllers = ["line"]
        self.describe_networks()
        up = self.up()
        for network in "ba":
            self.filter(f"ip saddr {self.prefix(network)}0/24 drop")
            names = ", ".join(f"segment {self.prefix('a')}{i} of line by multicast" for i in (8, 9))
            alarm = f"network {network} does not reach {names}"
            self.wait_for(lambda: self.alarms() == [alarm] * 3, alarm)
        self.filter("counter")
        self.wait_for(lambda: not self.alarms(), "the alarms to end")
        self.interrupt(up)

    def test_a_deploy_switches_it_off_from_the_next_start(self):
        def groups():
            return pathlib.Path("/proc/thread-self/net/igmp").read_text().count("EF ")

        up = self.up()
        self.wait_for(groups, "the field to join")
        self.rewrite_plant(self.plant.read_text() + "[tuning]\nmulticast = false\n")
        self.run_vplc("deploy", self.plant)
        self.interrupt(up)
        self.filter("counter")
        up = self.up()
        self.assertEqual(groups(), 0)
        self.interrupt(up)
        self.assertEqual(self.count("test"), 0)
