"""A firewall drops the packets of EtherNet/IP adapters, while their TCP connections work."""

import subprocess
import time

from adapter_line import AdapterLine
from stock_line import HOSTS, disorder_in


class Firewall(AdapterLine):
    def nft(self, host, *words):
        subprocess.run([*self.machines[host].enter, "nft", *words], check=True)

    def filter(self, host, hook, rule):
        self.nft(host, f"table ip wall {{ chain wall {{ type filter hook {hook} priority 0;",
                 f"{rule}; }}; }}")

    def alarms(self):
        return "\n".join(alarm for host in self.status()["hosts"].values()
                         for alarm in host.get("alarms", []))


class NoInputs(Firewall):
    # As most do, it lets in whatever answers the host's own packets.
    closed = "ct state established,related accept; udp dport 2222 drop"

    def test_a_standby_that_would_get_none_is_no_protection(self):
        self.reset_motor()
        primary, standby = self.hosts_of_copies("line")
        (third,) = set(HOSTS) - {primary, standby}
        for host in standby, third:
            self.filter(host, "input", self.closed)
        alarm = "line/motor, and could not take it over: UDP port 2222"
        self.wait_for(lambda: self.alarms().count(alarm) == 2, "both alarms")
        self.assertNotIn("protected", {self.status_of("line")["state"] for _ in range(10)})
        self.nft(third, "delete table ip wall")
        self.wait_for(lambda: self.status_of("line")["standbys"] == [third], "the sound standby")
        self.wait_for_state("protected")
        with self.dead(primary):
            self.wait_for_scans()
        self.assertEqual(disorder_in(self.logs["motor"]()), [])

    def test_firewalls_that_let_in_only_the_adapters_raise_no_alarm(self):
        self.reset_motor()
        for host in HOSTS:
            self.filter(host, "input", "ip saddr 198.18.1.1-198.18.1.3 udp dport 2222 drop")
        self.wait_for_scans(180)
        self.assertNotIn("2222", self.alarms())
        self.wait_until_whole()


class DeafPrimary(Firewall):
    watchdog_ms = 4000

    def test_it_hands_over_before_the_adapter_trips(self):
        self.reset_motor()
        primary = self.primary_of("line")
        self.filter(primary, "input", "ip saddr 198.18.1.60 udp dport 2222 drop")
        self.wait_for(lambda: self.writer() not in (primary, "host-"), "another writer")
        goal = self.count("motor") + 60
        self.wait_for(lambda: self.logs["motor"]()[-1]["echo"] > goal, "new inputs")
        self.assertEqual(disorder_in(self.logs["motor"]()), [])
        self.assertIn("sent no inputs to this host", (self.folder / f"{primary}.log").read_text())


class InputsThatPassAsAnswers(Firewall):
    quirks = "port-2222"

    def test_a_standby_behind_a_stateful_firewall_is_protection(self):
        self.reset_motor()
        primary = self.primary_of("line")
        for host in set(HOSTS) - {primary}:
            self.filter(host, "input", NoInputs.closed)
        self.wait_for_scans(90)
        self.assertNotIn("2222", self.alarms())
        self.wait_until_whole()
        with self.dead(primary):
            self.wait_for_scans()
            goal = self.count("valves")
            self.wait_for(lambda: self.logs["valves"]()[-1]["echo"] > goal, "new inputs")


class NoOutputsFromTheStart(Firewall):
    def start_devices(self):
        for host in HOSTS:
            self.filter(host, "output", NoOutputs.lost)
        super().start_devices()

    def wait_until_whole(self):
        self.wait_for(lambda: self.status().get("controllers", {}).get("line", {}).get("standbys"),
                      "a standby")

    def test_an_adapter_that_gets_no_outputs_is_noticed(self):
        def is_told():
            self.assertEqual(self.read("line", "Scans"), 0)
            return "seems to get no outputs" in self.alarms()

        self.wait_for(is_told, "the alarm")
        self.assertIn("valves", self.status_of("line")["silent_couplers"])
        with self.dead(self.primary_of("line")):
            self.wait_for(is_told, "a successor's alarm")
        for host in HOSTS:
            self.nft(host, "delete table ip wall")
        self.wait_for(lambda: self.count("valves"), "outputs")
        self.wait_for(lambda: "valves" not in self.alarms(), "the alarm to end")
        self.assertNotIn("timed out", [event["event"] for event in self.valves_events()])


class NoOutputs(Firewall):
    """The status of these adapters does not tell."""

    quirks = "no-status"
    watchdog_ms = 1000
    lost = "ip daddr 198.18.1.61 udp dport 2222 udp dport set 9"

    def test_an_adapter_that_gets_none_stays_out_of_service_until_it_does(self):
        def connections():
            return [event["event"] for event in self.valves_events()].count("opened")

        self.wait_for(lambda: self.count("valves"), "outputs")
        for host in HOSTS:
            self.filter(host, "output", self.lost)
        self.wait_for(lambda: connections() > 1, "a new connection")
        self.wait_for(lambda: "its outputs are unproven" in self.alarms(), "the first alarm")
        self.wait_for(lambda: "seems to get no outputs" in self.alarms(), "the second")
        self.assertIn("valves", self.status_of("line")["silent_couplers"])
        before = connections()
        for host in HOSTS:
            self.nft(host, "delete table ip wall")
        self.wait_for(lambda: self.count("valves"), "outputs again")
        self.assertLessEqual(connections(), before + 1)

    def test_one_that_is_unplugged_just_when_it_would_starve_is_not_kept_out(self):
        def pass_time(until):
            self.wait_for(lambda: time.monotonic() > until, "the time")

        opened = [event for event in self.valves_events() if event["event"] == "opened"][-1]
        pass_time(opened["time"] + 8)
        with self.unplugged("cabinet", "io"):
            self.wait_for(lambda: "valves" in self.status_of("line").get("silent_couplers", []),
                          "the trip")
            pass_time(time.monotonic() + 1)
        self.wait_until_whole()
        self.assertNotIn("seems to get no outputs", self.last_words(1_000_000))


class LateAddresses(Firewall):
    """At first the hosts' default routes lead to the adapters."""

    def lay_cables(self):
        super().lay_cables()
        for machine in self.machines.values():
            machine.ip("route add default via 198.18.0.100", "address flush dev io")

    def wait_until_whole(self):
        self.wait_for(lambda: "could not take it over" in self.alarms(), "a test of the paths")
        for host, machine in self.machines.items():
            machine.ip(f"address add 198.18.1.{host[-1]}/24 dev io")
        super().wait_until_whole()

    def test_the_firewall_is_still_tested(self):
        _, standby = self.hosts_of_copies("line")
        self.filter(standby, "input", NoInputs.closed)
        self.wait_for(lambda: "over: UDP port 2222" in self.alarms(), "the alarm")
