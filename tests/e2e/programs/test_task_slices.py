"""A task that runs in slices, on a running plant."""

from plant_case import PlantCase, own_network

PROGRAM = """PROGRAM Quick VAR Scans AT %QB0 : USINT; END_VAR Scans := Scans + 1; END_PROGRAM
PROGRAM Slow
VAR Echo AT %IB0 : USINT; Shown AT %QB1 : USINT; Rounds : DINT := 700; Runs, Torn : DINT; END_VAR
VAR Unended : DINT; END_VAR
VAR_TEMP I : DINT; First : USINT; END_VAR
IF Unended <> 0 THEN Torn := Torn + 1; END_IF;
Unended := 1;
First := Echo;
FOR I := 1 TO Rounds DO Shown := Shown + 1; END_FOR;
IF First <> Echo THEN Torn := Torn + 1; END_IF;
Unended := 0;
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

    def pass_runs(self, count):
        goal = self.read("line", "Lazy.Runs") + count
        self.wait_for(lambda: self.read("line", "Lazy.Runs") >= goal, "more runs")
