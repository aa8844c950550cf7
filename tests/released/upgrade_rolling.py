"""A running plant goes to this build and back, forward again, and through a commit and a deploy.

`line` drives two EtherNet/IP adapters, `press` two Modbus devices, and `belt` the couplers of a
field that stays on the release. `belt` waits for a link from each of the others.
"""

import concurrent.futures
import itertools
import signal
import subprocess
import threading

from adapter_line import AdapterLine
from plant_case import VPLC
from stock_line import HOSTS, PROGRAM, StockLine, device_table, disorder_in
from two_releases import RELEASED, TwoReleases, with_release

NOTES = 5000
BELT = f"""
PROGRAM Belt
VAR
    Out AT %QD0 : ARRAY[0..2] OF UDINT;
    OfLine, OfPress, LastOfLine, LastOfPress : UDINT;
    Begun : BOOL;
END_VAR
VAR RETAIN Scans, Starts, Setbacks, Edition : UDINT; Notes : ARRAY[1..{NOTES}] OF INT; END_VAR
    Edition := 1;
    IF NOT Begun THEN Starts := Starts + 1; Begun := TRUE; END_IF;
    IF OfLine < LastOfLine OR OfPress < LastOfPress THEN Setbacks := Setbacks + 1; END_IF;
    LastOfLine := OfLine;
    LastOfPress := OfPress;
    Scans := Scans + 1;
    Out[0] := Scans; Out[1] := OfLine; Out[2] := OfPress;
END_PROGRAM
"""


class RollingUpgrade(TwoReleases, AdapterLine):
    def describe_controllers(self):
        timing = f'period = "{self.period_ms}ms"\nwatchdog = "{self.watchdog_ms}ms"\n'
        links = "".join(
            f'[[link]]\nfrom = "{name}.Scans"\nto = "belt.Of{name.title()}"\n'
            f'watchdog = "{self.watchdog_ms}ms"\n' for name in ("line", "press"))
        (self.folder / "press.st").write_text(PROGRAM)
        (self.folder / "belt.st").write_text(BELT)
        return (super().describe_controllers()
                + f'[[controller]]\nname = "press"\nprogram = "press.st"\n{timing}'
                + device_table("ram", 0)
                + f"setup = {{ register = 101, value = {self.watchdog_ms + 2 * self.period_ms} }}\n"
                + device_table("feed", 1)
                + f'[[controller]]\nname = "belt"\nprogram = "belt.st"\nstandbys = 2\n{timing}'
                + '[[controller.segment]]\naddress = "198.18.0.100:4200"\n'
                + 'couplers = ["1/4", "1/4", "1/4"]\n' + links)

    def setUp(self):
        with with_release():
            super().setUp()
            self.reset_motor()

    def start_devices(self):
        StockLine.start_motor(self)
        StockLine.start_valves(self)
        self.logs = {"ram": self.logs["motor"], "feed": self.logs["valves"]}
        super().start_devices()
        (self.folder / "rings").mkdir()
        self.recorder = self.start("record", self.plant, self.folder / "rings",
                                   self.folder / "recording", program=RELEASED)
        self.launch(RELEASED, "field", "field")

    def start_host(self, host):
        self.format_once(self.plant, host)
        self.launch(RELEASED, host)

    def words_for(self, program, kind, name):
        if kind == "host":
            return [*self.machines[name].enter, *super().words_for(program, kind, name)]
        return [*self.switch.enter, *super().words_for(program, kind, name),
                "--record", self.folder / "rings"]

    def write_notes(self, program, numbers, finished):
        """Returns those that were confirmed. Each has a place of its own."""
        confirmed = []
        for number in numbers:
            if finished.wait(0.05):
                break
            words = [program, "write", self.plant, "belt", f"Notes[{number}]", str(number)]
            if subprocess.run([*self.switch.enter, *words], capture_output=True).returncode == 0:
                confirmed.append(number)
        return confirmed

    def kill_and_restart(self, host, program):
        self.end(host, by=signal.SIGKILL)
        self.wait_for_scans()
        self.launch(program, host)
        self.wait_until_whole()

    def deploy(self, edition):
        (self.folder / "belt.st").write_text(BELT.replace("Edition := 1", f"Edition := {edition}"))
        said = self.run_vplc("deploy", self.plant).stdout
        self.wait_for(lambda: self.read("belt", "Edition") == edition, "the new program")
        self.wait_until_whole()
        return said

    def go_through_the_upgrade(self):
        self.roll(VPLC, "host1")
        self.kill_and_restart("host2", RELEASED)
        self.kill_and_restart("host1", VPLC)
        self.assertIn("host2 runs an earlier release", self.upgrade("--commit", status=1))
        self.roll(VPLC, "host2", "host3")
        self.roll(RELEASED, "host3")
        self.deploy(2)
        self.roll(RELEASED, "host2", "host1")
        self.roll(VPLC, *HOSTS)
        self.commit()
        self.assertRegex(self.upgrade(), r"(?m)^field +field +0.8.0")
        self.kill_and_restart("host1", VPLC)
        self.assertIn("rules of 0.9", self.deploy(3))
        self.kill_and_restart("host2", VPLC)
        self.wait_for_scans()

    def test_nothing_trips_goes_back_or_is_lost(self):
        first = {device: len(log()) - 1 for device, log in self.logs.items()}
        finished = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            writers = [pool.submit(self.write_notes, program, range(number, NOTES, 2), finished)
                       for number, program in enumerate((RELEASED, VPLC), 1)]
            try:
                self.go_through_the_upgrade()
            finally:
                finished.set()

        notes = self.run_vplc("read", self.plant, "belt", "Notes").stdout.strip("[]\n").split(", ")
        for confirmed in (writer.result() for writer in writers):
            self.assertGreater(len(confirmed), 10)
            self.assertEqual([each for each in confirmed if notes[each - 1] != str(each)], [])
        self.assertEqual([self.read("belt", tag) for tag in ("Starts", "Setbacks")], [1, 0])
        for device, log in self.logs.items():
            written = [{"writer": "-"} | each for each in log()[first[device]:]]
            self.assertEqual(disorder_in(written), [], device)
        self.assertEqual(self.interrupt(self.recorder), 0)
        couplers = self.trace(self.folder / "recording")
        self.assert_never_safe(couplers)
        for coupler, rows in couplers.items():
            counts = [int.from_bytes(bytes.fromhex(row["outputs"]), "little")
                      for row in rows if row["event"] == "applied"]
            self.assertGreater(len(set(counts)), 100, coupler)
            self.assertEqual([pair for pair in itertools.pairwise(counts) if pair[0] > pair[1]], [])


class SecondStandby(TwoReleases, StockLine):
    """On four hosts, the deploy after the commit gives `line` a second standby."""

    machine_names = (*HOSTS, "host4")

    def setUp(self):
        with with_release():
            super().setUp()
            self.reset_motor()

    def start_host(self, host):
        self.format_once(self.plant, host)
        self.launch(RELEASED, host)

    def words_for(self, program, kind, name):
        return [*self.machines[name].enter, *super().words_for(program, kind, name)]

    def test_it_comes_with_no_stop(self):
        first = {device: len(log()) - 1 for device, log in self.logs.items()}
        self.roll(VPLC, *self.machine_names)
        self.commit()
        self.assertEqual(self.status_of("line")["standbys_wanted"], 1)
        self.assertIn("controller line: standbys = 2", self.run_vplc("deploy", self.plant).stdout)
        self.wait_for(lambda: len(self.status_of("line")["standbys"]) == 2, "two standbys")
        self.roll(VPLC, *self.machine_names)
        self.end(self.status_of("line")["primary"], by=signal.SIGKILL)
        self.wait_for_scans()
        for device, log in self.logs.items():
            self.assertEqual(disorder_in(log()[first[device]:]), [], device)
