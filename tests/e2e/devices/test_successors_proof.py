"""What a successor makes of an adapter's status, when it has to open a connection."""

from adapter_line import AdapterLine, adapter_table
from devices import test_firewall
from stock_line import HOSTS


class Successor(AdapterLine):
    quirks = "runs-once"
    watchdog_ms = 1000

    def wait_for_a_successor(self, victim):
        self.wait_for(lambda: self.writer() not in (victim, "host-") and self.count("valves"),
                      "another writer")


class MovingAddress(Successor):
    def test_it_asks_an_adapter_that_has_rebooted(self):
        self.reset_motor()
        victim = self.writer()
        with self.dead(victim):
            self.wait_for_a_successor(victim)
            self.valves.kill()
            self.valves.wait()
            self.start_valves()
            self.wait_for(lambda: "said run" in str(self.valves_events()), "the question")


class OwnAddresses(Successor):
    originator = "host"

    def test_a_status_that_never_turns_keeps_no_adapter_out(self):
        self.reset_motor()
        victim = self.writer()
        with self.dead(victim):
            self.wait_for_a_successor(victim)
            self.assertNotIn("seems to get no outputs", self.last_words(1_000_000))


class Mute(test_firewall.Firewall):
    quirks = "mute"
    watchdog_ms = 1000

    def start_devices(self):
        for host in HOSTS:
            self.filter(host, "output", test_firewall.NoOutputs.lost)
        super().start_devices()

    def wait_until_whole(self):
        test_firewall.NoOutputsFromTheStart.wait_until_whole(self)

    def test_a_timeout_proves_the_outputs_of_only_the_adapter_that_gets_them(self):
        self.wait_for(lambda: self.status_of("line").get("silent_couplers") == ["valves"],
                      "the motor alone")
        times = {event["event"]: event["time"] for event in reversed(self.motor_events())}
        self.assertLess(times["timed out"], times["opened"] + 10)
        self.assertNotIn("timed out", [event["event"] for event in self.valves_events()])


class MuteAndAdded(AdapterLine):
    quirks = "no-status"
    watchdog_ms = 1000

    def test_one_that_a_deploy_has_put_in_service_is_not_left_to_time_out(self):
        self.quirks = "mute"
        _, events = self.start_adapter(2)
        self.rewrite_plant(self.plant.read_text()
                           + adapter_table("added", 2, keys="stay_safe = true"))
        self.run_vplc("deploy", self.plant)
        goal = self.count("valves") + 60
        self.wait_for(lambda: self.count("valves") > goal, "scans")
        self.assertNotIn("left to time out", self.last_words(1_000_000))
        self.assertIn("outputs", [event["event"] for event in events()])
        self.assertNotIn("added", self.status_of("line").get("silent_couplers", []))
        self.assertRegex(self.last_words(1_000_000), "added at .* its outputs are unproven")
        self.assertNotIn("seems to get no outputs", self.last_words(1_000_000))
