"""Programs in slow tasks, with the couplers of a running plant."""

from plant_case import PlantCase, own_network

PROGRAM = """PROGRAM Quick
VAR Flash AT %QB0 : BYTE; Scans : DINT; Left : INT; Every : DINT := 21; END_VAR
Scans := Scans + 1;
Flash := 0;
IF Left > 0 AND Scans MOD Every = 0 THEN Flash := 1; Left := Left - 1; END_IF;
END_PROGRAM
PROGRAM Slow
VAR Eye AT %IX0.0 : BOOL; Pulses : CTU; Shown AT %QB1 : BYTE; END_VAR
Pulses(CU := Eye);
Shown := INT_TO_BYTE(Pulses.CV);
END_PROGRAM
CONFIGURATION Cell RESOURCE Cpu ON PLC
TASK Seldom(INTERVAL := T#200ms);
PROGRAM Fast : Quick;
PROGRAM Lazy WITH Seldom : Slow;
END_RESOURCE END_CONFIGURATION
"""
TABLES = """period = "20ms"
model = "loopback"
watchdog = "2s"
[[controller.segment]]
address = "{}20:4200"
couplers = [{{ name = "io", inputs = 1, outputs = 2, latch = [0], substitute = [0] }}]
"""


class SlowTaskTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES.format(own_network(self.folder)))

    def test_it_counts_every_latched_pulse_or_raises_an_alarm(self):
        self.up()
        self.run_vplc("write", self.plant, "line", "Fast.Left", "10")
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: self.read("line", "Fast.Left") == 0, "the pulses")
        self.pass_scans(40)
        self.assertEqual(self.read("line", "Lazy.Pulses.CV"), 10)
        self.run_vplc("write", self.plant, "line", "Fast.Every", "2")
        self.run_vplc("write", self.plant, "line", "Fast.Left", "30000")
        self.wait_for(lambda: "missed pulses" in self.try_vplc("status", self.plant).stdout,
                      "the alarm")

    def test_a_deploy_that_would_drop_its_queue_waits_until_that_is_empty(self):
        self.up()
        self.run_vplc("write", self.plant, "line", "Fast.Every", "2")
        (self.folder / "line.st").write_text(PROGRAM.replace("Lazy WITH Seldom", "Lazy"))
        self.run_vplc("deploy", self.plant, "--dry-run")
        self.run_vplc("write", self.plant, "line", "Fast.Left", "12")
        self.wait_for(lambda: self.read("line", "Fast.Left") == 0, "the pulses")
        self.wait_for(lambda: self.try_vplc("deploy", self.plant).returncode == 0, "the deploy")
        self.assertEqual(self.read("line", "Lazy.Pulses.CV"), 12)

    def test_a_force_and_a_substitute_end_the_pulses_that_wait(self):
        record = self.folder / "record"
        plant = self.up("--record", record)
        # The force of another variable must end none.
        self.run_vplc("force", self.plant, "line", "Fast.Every", "2")
        for verb, *words in (("force", "Lazy.Eye", "FALSE"), ("coupler", "off")):
            self.run_vplc("write", self.plant, "line", "Fast.Left", "60")
            self.wait_for(lambda: self.read("line", "Fast.Left") == 0, "the pulses")
            self.run_vplc(verb, self.plant, "line", *words)
            self.pass_scans(130)
            counted = self.read("line", "Lazy.Pulses.CV")
            self.pass_scans(40)
            self.assertEqual(self.read("line", "Lazy.Pulses.CV"), counted, verb)
            self.run_vplc("force", self.plant, "line", "--release-all")
        self.interrupt(plant)
        self.verify(record)
        self.run_vplc("replay", self.plant, "line", record)

    def pass_scans(self, count):
        goal = self.read("line", "Fast.Scans") + count
        self.wait_for(lambda: self.read("line", "Fast.Scans") > goal, "more scans")
