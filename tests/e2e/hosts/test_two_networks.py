"""Scans, commands, deploys, etcd, subscribers and panels go on when one of two networks dies."""

import contextlib
import http.client
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from pymodbus.exceptions import ModbusException

from plant_case import PATIENCE_SECONDS, VPLC, PlantCase
from scada_case import is_confirmed, panel_at
from two_networks import TwoNetworks
from with_etcd import WithEtcd

PROGRAM = """
PROGRAM Line
VAR Count AT %QD0 : UDINT; END_VAR
VAR RETAIN Speed, Version : INT; Run : BOOL; END_VAR
Count := Count + 1;
Version := 1;
END_PROGRAM
"""
TABLES = """period = "50ms"
watchdog = "500ms"
status_at = "%IB8"
segment = {{ address = "{segment}:4200", couplers = ["4/4"] }}
[modbus_server]
port = 5020
[[expose]]
tag = "line.Run"
coil = 0
writable = true
stop_value = false
"""
HOSTS = ("host1", "host2", "host3")


class NetworksCase(TwoNetworks, PlantCase):
    def write_plant(self, segments_network="a"):
        self.segment = self.prefix(segments_network) + "9"
        self.write_small_plant(PROGRAM, TABLES.format(segment=self.segment))

    def boot_coupler(self):
        """It has one port, and knows nothing of networks."""
        _, key = (self.folder / "keys" / "field-field.key").read_text().split()
        words = (self.segment, "4200", key, "50", "500", "4")
        return self.start_coupler(*words)[1]

    def start_hosts(self):
        self.hosts = {name: self.start("host", self.plant, name) for name in HOSTS}
        self.wait_until_whole()

    def wait_for_alarms(self, *wanted):
        """Those about networks, for each host."""

        def alarms():
            return [[text for text in host.get("alarms", ["network?"]) if "network" in text]
                    for host in self.status()["hosts"].values()]

        self.wait_for(lambda: alarms() == list(wanted), f"the alarms {wanted}")

    def wait_for_paths(self, count):
        self.wait_for(lambda: self.metric("host_paths_up") == count, f"{count} paths")


class ClientsTest(WithEtcd, NetworksCase):
    def setUp(self):
        super().setUp()
        self.describe_networks('name = "works"\n' + self.place_etcd())
        self.start_etcd("--listen-client-urls",
                        f"{self.clients[0]},http://{self.prefix('b')}200:2379")
        self.start("field", self.plant, "field")
        self.start_hosts()

    def test_commands_deploys_and_a_subscriber_go_on(self):
        _, lines = self.start_device_program(VPLC, "subscribe", self.plant, "line.Speed", "--json")
        self.wait_for(lines, "the subscriber")
        for version, network in ((2, "a"), (3, "b")):
            with self.dead(network):
                self.run_vplc("write", self.plant, "line", "Speed", str(version))
                (self.folder / "line.st").write_text(PROGRAM.replace(":= 1", f":= {version}"))
                self.run_vplc("deploy", self.plant, statuses=(0, 3))
                self.wait_for(lambda: self.read("line", "Version") == version, "the new program")
                self.wait_for(lambda: lines()[-1]["changes"][0].get("value") == version, "its news")

    def test_a_host_passes_no_write_on_by_a_connection_that_it_kept_in_a_dead_network(self):
        token = (self.folder / "keys" / "operate.token").read_text().strip()

        def write(network):
            link = http.client.HTTPConnection(self.prefix(network) + "2", 4100, PATIENCE_SECONDS)
            with contextlib.closing(link):
                link.request("PUT", "/v1/controllers/line/tags/Speed", "1",
                             {"Authorization": f"Bearer {token}"})
                return link.getresponse().status == 200

        for dying, other in ("ab", "ba"):
            self.wait_for(lambda: write(other), "a write")
            with self.dead(dying):
                call = f"tcp dport 4100 @ih,0,128 0x{b'GET /v1/controll'.hex()}"
                rule = f"ip daddr {self.prefix(dying)}0/24 {call} counter"
                subprocess.run(["nft", f"insert rule ip test dead {rule}"], check=True)
                self.wait_for(lambda: write(other), "a write by one network")
                rules = subprocess.check_output(["nft", "list table ip test"], text=True)
                self.assertIn("counter packets 0 ", rules)

    def test_a_panel_is_the_same_on_both(self):
        def connect(network):
            panel = panel_at(self.prefix(network) + "1", 5020)
            panel.params.source_address = (self.prefix(network) + "50", 0)
            return self.enterContext(panel)

        earlier = connect("a")
        self.wait_for(lambda: not earlier.write_coil(0, True).isError(), "a start")
        self.wait_for(lambda: not connect("b").write_coil(0, False).isError(), "a stop")
        with contextlib.suppress(ModbusException):
            earlier.write_coil(0, True)  # It may be older than the stop.
        self.assertEqual(self.run_vplc("read", self.plant, "line", "Run").stdout, "FALSE\n")
        with self.dead("a"):
            self.wait_for(lambda: is_confirmed(connect("b").write_coil, 0, True), "a start")

    def test_a_cable_and_a_switch_show_in_status_metrics_and_history(self):
        self.wait_for_paths(18)
        with self.dead("b", "3"):
            others = ["network b does not reach host3"]
            own = "nothing answers it on network {}: look at its cable, its card and the switch"
            self.wait_for_alarms(others, others, [own.format("b")])
            self.wait_for(lambda: self.metric("host_paths_down") == 5, "the metric")
        with self.dead("a"):
            self.wait_for_alarms(*[[own.format("a")]] * 3)
            self.assertIn(others[0], self.run_vplc("events", self.plant).stdout)
        self.wait_for_alarms([], [], [])


class GainingTest(NetworksCase):
    def test_a_running_plant_gains_a_network_and_keeps_its_coupler_with_one_port(self):
        events = self.boot_coupler()
        self.start_hosts()
        self.run_vplc("deploy", self.plant)
        self.describe_networks()
        self.run_vplc("deploy", self.plant)
        self.wait_for_alarms(
            *[["the description's `networks` have changed: restart it to use them"]] * 3)
        for name in HOSTS:
            self.hosts[name].send_signal(signal.SIGTERM)
            self.hosts[name].wait(PATIENCE_SECONDS)
            self.start("host", self.plant, name)
            self.wait_until_whole()
        self.wait_for_alarms(*[[f"network b does not reach segment {self.segment} of line"]] * 3)
        self.rewrite_plant(self.plant.read_text().replace("couplers", "one_port = true, couplers"))
        self.assertIn("only in network a, of line", self.run_vplc("check", self.plant).stdout)
        self.run_vplc("deploy", self.plant)
        self.wait_for_alarms([], [], [])
        self.wait_for_paths(12)
        seen = len(events())
        self.wait_for(lambda: len(events()) > seen + 5, "more outputs")
        for each in events():
            if not each["safe"]:
                self.assertEqual(each["outputs"], each["cycle"].to_bytes(4, "little").hex())


class OnePortTest(NetworksCase):
    def write_plant(self):
        super().write_plant("b")
        self.describe_networks()

    def test_a_coupler_that_is_only_in_the_second_network_elects_a_standby(self):
        events = self.boot_coupler()
        with self.dead("a"):
            self.start_hosts()
            before = self.status_of("line")
            self.hosts[before["primary"]].kill()
            self.wait_for(lambda: any(each["epoch"] > before["epoch"] and not each["safe"]
                                      for each in events()), "outputs of the next primary")


class SlowReadsTest(NetworksCase):
    def write_plant(self):
        segment = f'segment = {{ address = "{self.prefix("a")}9:4200", couplers = ["4/4"] }}'
        self.write_small_plant(PROGRAM, f'period = "2s"\n{segment}\n')
        self.describe_networks()

    def test_reads_that_wait_for_a_scan_do_not_crowd_each_other_out(self):
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for(lambda: self.read("line", "Version") == 1, "the first scan")
        most_at_once = 16
        with ThreadPoolExecutor(most_at_once) as pool:
            versions = pool.map(lambda _: self.read("line", "Version"), range(2 * most_at_once))
            self.assertEqual(set(versions), {1})
