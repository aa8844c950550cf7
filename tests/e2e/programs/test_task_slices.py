"""A task that runs in slices, on a running plant."""

import re
from concurrent.futures import ThreadPoolExecutor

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
WAITING = """VAR_GLOBAL Hold : BOOL; Busy : DINT; END_VAR
VAR_GLOBAL RETAIN Run : BOOL; END_VAR
PROGRAM Quick VAR RETAIN Bake : TON; Mark : INT; END_VAR VAR Baked, Marks : DINT; END_VAR
Bake(IN := TRUE, PT := T#1h);
IF Mark = 1 THEN Baked := TIME_TO_DINT(Bake.ET); Marks := Marks + 1; END_IF;
Mark := 0;
END_PROGRAM
PROGRAM Slow WHILE Hold DO Busy := Busy + 1; END_WHILE; END_PROGRAM
CONFIGURATION Cell
TASK Seldom(SINGLE := Hold, INTERVAL := T#1m, SLICE := 400);
PROGRAM Fast : Quick;
PROGRAM Lazy WITH Seldom : Slow;
END_CONFIGURATION
"""
RUN_SWITCH = '[[expose]]\ntag = "line.Run"\nwritable = true\nstop_value = false\n'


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

    def restore_behind_a_run(self, meanwhile):
        """The file has the timer at 0, and sets Run and Mark. Gives the command's outcome."""
        self.write_small_plant(WAITING, 'period = "20ms"\n' + RUN_SWITCH)
        self.up()
        saved = self.folder / "saved.st"
        self.run_vplc("write", self.plant, "line", "Run", "TRUE")
        self.run_vplc("backup", self.plant, "line", saved)
        text = re.sub(r"\bET := T#\w+", "ET := T#0s", saved.read_text())
        saved.write_text(text.replace("Mark := 0", "Mark := 1"))
        self.run_vplc("write", self.plant, "line", "Hold", "TRUE")

        def has_arrived():
            return any("restore" in log.read_text() for log in self.folder.glob("data/*/audit*"))

        with ThreadPoolExecutor() as pool:
            restore = pool.submit(self.try_vplc, "restore", self.plant, "line", saved)
            self.wait_for(has_arrived, "the restore's arrival")
            meanwhile()
            self.run_vplc("write", self.plant, "line", "Hold", "FALSE")
        return restore.result()

    def test_a_restored_timer_does_not_count_the_wait_for_a_run(self):
        def pass_a_second():
            goal = self.status_of("line")["cycle"] + 50
            self.wait_for(lambda: self.status_of("line")["cycle"] > goal, "some scans")

        self.restore_behind_a_run(pass_a_second)
        self.assertEqual(self.read("line", "Fast.Marks"), 1)
        self.assertLess(self.read("line", "Fast.Baked"), 500)

    def test_a_restore_that_waits_undoes_no_later_stop(self):
        refused = self.restore_behind_a_run(
            lambda: self.run_vplc("write", self.plant, "line", "Run", "FALSE")
        )
        self.assertIn("A LATER STOP", refused.stderr)
        self.assertEqual(self.read("line", "Fast.Marks"), 0)

    def pass_runs(self, count):
        goal = self.read("line", "Lazy.Runs") + count
        self.wait_for(lambda: self.read("line", "Lazy.Runs") >= goal, "more runs")
