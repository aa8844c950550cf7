"""What `vplc check` makes of links and tasks."""

import pathlib
import subprocess
import tempfile
import unittest

from plant_case import VPLC

PROGRAM = """PROGRAM P
VAR Still, Busy, Got : ARRAY[1..50000] OF DINT; I : DINT; END_VAR
    FOR I := 1 TO {changing} DO Busy[I] := Busy[I] + 16#01010101; END_FOR;
END_PROGRAM
"""
HOST = '[[host]]\nname = "h{0}"\naddress = "127.0.0.1{0}:4100"\nlink_gbit = 1\n'
CONTROLLER = """[[controller]]
name = "c{0}"
period = "10ms"
program = "{1}.st"
hosts = ["h{0}"]
standbys = 0
scan_cost = "10us"
"""
RECEIVERS = 6
TASKS = """PROGRAM Slow VAR I : DINT; X : LREAL; END_VAR
    FOR I := 1 TO 900000 DO X := SIN(X + 1.0); END_FOR;
END_PROGRAM
CONFIGURATION C TASK Hourly(INTERVAL := T#1h); PROGRAM P WITH Hourly : Slow; END_CONFIGURATION
"""


class ForecastTest(unittest.TestCase):
    def check(self, variable):
        """One sender gives 200 KB to each of its receivers."""
        text = "".join(HOST.format(index) for index in range(RECEIVERS + 1))
        text += CONTROLLER.format(0, "sender")
        for index in range(1, RECEIVERS + 1):
            text += CONTROLLER.format(index, "receiver")
            text += f'[[link]]\nfrom = "c0.{variable}"\nto = "c{index}.Got"\n'
        with tempfile.TemporaryDirectory() as name:
            folder = pathlib.Path(name)
            (folder / "sender.st").write_text(PROGRAM.format(changing=50000))
            (folder / "receiver.st").write_text(PROGRAM.format(changing=1))
            (folder / "plant.toml").write_text(text)
            return subprocess.run(
                [VPLC, "check", folder / "plant.toml"], capture_output=True, text=True, check=False
            )

    def test_links_that_change_too_much_for_the_network_do_not_fit(self):
        result = self.check("Busy")
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertRegex(result.stdout, r"cannot keep its periods: h0 needs 11\d% of its link")

    def test_links_of_that_size_that_stay_cost_little(self):
        result = self.check("Still")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertNotIn("of its link", result.stdout)


class SlowTaskTest(unittest.TestCase):
    def check(self, settings):
        with tempfile.TemporaryDirectory() as name:
            folder = pathlib.Path(name)
            (folder / "tasks.st").write_text(TASKS.replace("INTERVAL := T#1h", settings))
            controller = CONTROLLER.format(0, "tasks").replace("10ms", "2ms")
            (folder / "plant.toml").write_text(HOST.format(0) + controller)
            command = [VPLC, "check", folder / "plant.toml", "--measure"]
            return subprocess.run(command, capture_output=True, text=True, check=False)

    def test_a_task_that_is_seldom_due_and_overruns_the_period_does_not_fit(self):
        result = self.check("INTERVAL := T#1h, SLICE := 2000000000")
        self.assertEqual(result.returncode, 1, result.stderr)
        self.assertIn("cannot keep its periods: a scan of c0", result.stdout)

    def test_in_slices_it_fits_and_an_interval_that_is_too_short_is_named(self):
        warning = "warning: task Hourly of c0 came due before its last run had ended"
        result = self.check("INTERVAL := T#1h, SLICE := 10000")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertNotIn(warning, result.stdout)
        self.assertIn(warning, self.check("INTERVAL := T#100ms, SLICE := 1000000").stdout)
