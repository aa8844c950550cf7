"""Standbys hear an adapter that sends its inputs to a multicast group."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from adapter_line import ASSEMBLIES, PROGRAM, adapter_table
from devices import test_firewall
from stock_line import HOSTS, StockLine, disorder_in

MULTICAST = f'{ASSEMBLIES}\nrpi = "8ms"\nmulticast = true'
COUNTING = PROGRAM.replace("VAR_TEMP", """
VAR Eye AT %IX3.7 : BOOL; HasLost AT %IX100.4 : BOOL; Was : BOOL; Pulses, Losses : DINT; END_VAR
VAR_TEMP""").replace("END_PROGRAM", """
    IF Eye AND NOT Was THEN Pulses := Pulses + 1; END_IF;
    IF HasLost THEN Losses := Losses + 1; END_IF;
    Was := Eye;
END_PROGRAM""")


class Overheard(test_firewall.Firewall):
    quirks = "multicast"
    period_ms = 100
    watchdog_ms = 3000

    def describe_controllers(self):
        return (StockLine.describe_controllers(self).split("[[controller.device]]")[0]
                + adapter_table("motor", 0, keys="stay_safe = true\nstatus_at = 100\nlatch = [31]",
                                connection=MULTICAST)
                + adapter_table("valves", 1, connection=MULTICAST))

    def move_into(self, folder):
        claim = super().move_into(folder)
        (folder / "line.st").write_text(COUNTING)
        return claim

    def pulse(self):
        self.motor.send_signal(signal.SIGURG)
        self.pulses += 1

    def assert_all_are_counted(self):
        self.wait_for(lambda: self.read("line", "Pulses") >= self.pulses, "the pulses")
        self.wait_for_scans(3)
        self.assertEqual((self.read("line", "Pulses"), self.read("line", "Losses")),
                         (self.pulses, 0))

    def test_no_takeover_loses_a_pulse_or_counts_one_twice(self):
        self.pulses = 0
        self.reset_motor()
        with self.frozen(self.primary_of("line")):
            self.pulse()
            self.wait_for_scans(3)
        self.assert_all_are_counted()
        self.wait_until_whole()
        primary = self.primary_of("line")
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(self.run_vplc, "drain", self.plant, primary)
            while not drain.done():
                self.pulse()
                self.wait_for_scans(1)
        drain.result()
        self.assert_all_are_counted()
        self.assertEqual(disorder_in(self.logs["motor"]()), [])

    def test_a_host_that_has_just_started_hears_it_once_it_is_a_standby(self):
        self.reset_motor()
        primary, standby = self.hosts_of_copies("line")
        (third,) = set(HOSTS) - {primary, standby}
        self.run_vplc("drain", self.plant, third)
        for _ in range(3):
            with self.dead(standby):
                self.wait_for_scans(2)
            self.wait_for(lambda: self.status_of("line")["state"] == "protected", "the standby")
            self.wait_for_scans(2)
            self.assertIn("239.192.1.60", subprocess.check_output(
                [*self.machines[standby].enter, "ip", "maddress"], text=True))

    def test_a_successor_gets_its_answers(self):
        self.reset_motor()
        self.run_vplc("drain", self.plant, self.primary_of("line"))
        before = len(self.motor_events())
        self.wait_for(lambda: "still open" in str(self.motor_events()[before:]), "its question")
        self.assertEqual(disorder_in(self.logs["motor"]()), [])

    def test_its_inputs_do_not_pass_for_a_connection_that_has_ended(self):
        self.reset_motor()
        self.motor.send_signal(signal.SIGUSR2)
        self.wait_for(lambda: self.status_of("line").get("locked_couplers"), "the trip")
        self.reset_motor()

    def test_a_standby_that_does_not_hear_it_is_replaced(self):
        primary, standby = self.hosts_of_copies("line")
        (third,) = set(HOSTS) - {primary, standby}
        self.filter(standby, "input", "ip daddr 239.192.0.0/16 drop")
        self.wait_for(lambda: self.status_of("line")["standbys"] == [third], "the sound standby")
        self.wait_for(lambda: "its multicast inputs do not come here" in self.alarms(), "the alarm")
