"""A task that runs in slices, on a running plant."""

import re

from plant_case import PlantCase, own_network

PROGRAM = """PROGRAM Quick VAR Scans AT %QB0 : USINT; END_VAR Scans := Scans + 1; END_PROGRAM
PROGRAM Slow
VAR Echo AT %IB0 : USINT; Shown AT %QB1 : USINT; Rounds : DINT := 700; Runs, Torn : DINT; END_VAR
VAR Unended : DINT; END_VAR
VAR RETAIN Stock, Shipped : DINT; END_VAR
VAR_TEMP I, Before : DINT; First : USINT; END_VAR
IF Unended <> 0 THEN Torn := Torn + 1; END_IF;
Unended := 1;
First := Echo;
Before := Shipped;
Stock := Stock - 1;
FOR I := 1 TO Rounds DO Shown := Shown + 1; END_FOR;
IF First <> Echo THEN Torn := Torn + 1; END_IF;
Unended := 0;
Shipped := Before + 1;
Runs := Runs + 1;
END_PROGRAM
CONFIGURATION Cell
TASK Seldom(INTERVAL := T#400ms, SLICE := 400);
PROGRAM Fast : Quick;
PROGRAM Lazy WITH Seldom : Slow;
END_CONFIGURATION
"""
TABLES = """period = "20ms"
model = "loopback"
watchdog = "2s"
[[controller.segment]]
address = "{}20:4200"
couplers = [{{ name = "io", inputs = 1, outputs = 2 }}]
"""


class TaskSliceTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES.format(own_network(self.folder)))

    def test_an_overrun_raises_an_alarm_and_a_deploy_cuts_no_run(self):
        record = self.folder / "record"
        plant = self.up("--record", record)
        self.pass_runs(2)
        self.assertNotIn("came due", self.try_vplc("status", self.plant).stdout)
        self.run_vplc("write", self.plant, "line", "Lazy.Rounds", "1400")
        alarm = "task Seldom of line came due before its last run had ended"
        self.wait_for(lambda: alarm in self.try_vplc("status", self.plant).stdout, "the alarm")
        (self.folder / "line.st").write_text(PROGRAM.replace("Runs, Torn", "Added, Runs, Torn"))
        self.run_vplc("deploy", self.plant)
        self.pass_runs(2)
        self.assertEqual([self.read("line", f"Lazy.{tag}") for tag in ("Added", "Torn")], [0, 0])
        self.interrupt(plant)
        self.verify(record)

    def test_backups_and_restores_meet_only_whole_runs(self):
        continuous = PROGRAM.replace("INTERVAL := T#400ms", "CONTINUOUS := TRUE")
        (self.folder / "line.st").write_text(continuous)
        self.up()
        saved = self.folder / "saved.st"

        def balance():
            self.run_vplc("backup", self.plant, "line", saved)
            return sum(map(int, re.findall(r":= (-?\d+);", saved.read_text())))

        for _ in range(3):
            self.assertEqual(balance(), 0)
            self.pass_runs(1)
            self.run_vplc("restore", self.plant, "line", saved)
        self.pass_runs(2)
        self.assertEqual(balance(), 0)

        def stops_in_a_run():
            self.run_vplc("start", self.plant, "line")
            self.run_vplc("stop", self.plant, "line")
            return self.read("line", "Lazy.Unended") == 1

        self.pass_runs(1)
        self.wait_for(stops_in_a_run, "a stop in the middle of a run")
        halted = self.run_vplc("backup", self.plant, "line", self.folder / "halted.st")
        self.assertIn("in the middle of a task's run", halted.stdout + halted.stderr)
        self.run_vplc("restore", self.plant, "line", saved)
        self.run_vplc("start", self.plant, "line")
        self.pass_runs(2)
        self.assertEqual(balance(), 0)

    def test_a_restore_names_a_forced_value_and_changes_nothing(self):
        self.up()
        saved = self.folder / "saved.st"
        saved.write_text("Lazy.Stock := 500; Lazy.Shipped := 1000000;")
        self.run_vplc("force", self.plant, "line", "Lazy.Stock", "9")
        refused = self.run_vplc("restore", self.plant, "line", saved, statuses=(2,))
        self.assertIn("Lazy.Stock is forced to another value", refused.stderr)
        self.assertLess(self.read("line", "Lazy.Shipped"), 1000000)

    def pass_runs(self, count):
        goal = self.read("line", "Lazy.Runs") + count
        self.wait_for(lambda: self.read("line", "Lazy.Runs") >= goal, "more runs")
