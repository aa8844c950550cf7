"""The inputs of an adapter or station come in order, but late."""

import pathlib
import subprocess

from adapter_line import AdapterLine
from devices import test_profinet
from plant_case import PlantCase


class Queue(AdapterLine):
    watchdog_ms = 1000

    def queue(self, *words):
        subprocess.run([*self.cabinet.enter, "tc", "qdisc", *words], check=True)

    def test_inputs_that_wait_in_it_do_not_count_until_it_has_gone(self):
        self.reset_motor()
        # The two adapters need 42 kbit/s.
        self.queue(*"add dev io root tbf rate 30kbit burst 200 limit 1000000".split())
        self.wait_for(lambda: "wait in a queue" in str(self.status()["hosts"]), "the alarm")
        self.wait_for(lambda: self.count("motor") == 0, "the safe values")
        self.queue(*"del dev io root".split())
        self.wait_until_whole()
        self.reset_motor()


class QueueWithNoPing(Queue):
    def queue(self, *words):
        subprocess.run([*self.cabinet.enter, "sysctl", "-q", "net.ipv4.icmp_echo_ignore_all=1"],
                       check=True)
        super().queue(*words)


class QueuedStation(test_profinet.Stations):
    described = present = test_profinet.station_table(0)

    def describe_controllers(self):
        return super().describe_controllers().replace("1800ms", "700ms")

    def test_a_new_connection_does_not_put_it_into_service(self):
        with self.unplugged("cabinet", "io"):
            self.wait_for(self.silent, "the trip")
            self.wait_for_alarm("no station on io answers")
            before = len(self.frames())
            PlantCase.start_device_program(self, *self.switch.enter, "python3",
                                           pathlib.Path(__file__).parents[1] / "delay_line.py", "1")
            self.wait_for_alarm("wait in a queue")
            self.assertEqual([each for each in self.frames()[before:] if each["count"]], [])


class SlowTimer(AdapterLine):
    watchdog_ms = 1000
    quirks = "slow-timer"

    def test_it_is_no_queue_whether_or_not_pings_are_answered(self):
        self.reset_motor()
        subprocess.run([*self.cabinet.enter, "nft", "table ip wall { chain wall {",
                        "type filter hook input priority 0;",
                        "ip daddr 198.18.1.61 ip protocol icmp drop; }; }"], check=True)
        # By then the inputs are 1.3 s behind their numbers.
        self.wait_for_scans(80)
        self.assertNotIn("queue", self.last_words(1_000_000))
        self.assertIsNone(self.status_of("line").get("silent_couplers"))
