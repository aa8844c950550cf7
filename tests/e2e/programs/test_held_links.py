"""A link with `hold_inputs` has no last value at a start."""

from plant_case import PlantCase
from ring_case import deploy_with_old_rules

PROGRAM = """PROGRAM Member VAR Open, Blocked : BOOL; Scans, Unblocked : DINT; END_VAR
Open := TRUE;
Scans := Scans + 1;
IF NOT Blocked THEN Unblocked := Unblocked + 1; END_IF;
END_PROGRAM
"""
TABLES = """period = "20ms"
[[controller]]
name = "guard"
program = "line.st"
period = "20ms"
[[link]]
from = "guard.Open"
to = "line.Blocked"
watchdog = "20s"
hold_inputs = true
"""
BACK = '[[link]]\nfrom = "line.Open"\nto = "guard.Blocked"\nwatchdog = "20s"\n'


class HeldLinkTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES)

    def let_line_scan(self, count):
        goal = self.status_of("line")["cycle"] + count
        self.wait_for(lambda: self.status_of("line")["cycle"] > goal, "some scans")

    def restart_with_the_guard_stopped(self):
        plant = self.up()
        self.run_vplc("stop", self.plant, "guard")
        scans = self.read("line", "Scans")
        self.wait_for(lambda: self.read("line", "Scans") > scans + 20, "scans on the held value")
        self.assertEqual(self.interrupt(plant), 0)
        self.start("up", self.plant)
        self.wait_for_state("stopped", ["guard"])
        self.let_line_scan(200)

    def test_a_ring_runs_on_no_value_that_the_sender_never_had(self):
        ring = BACK + "hold_inputs = true\n"
        self.rewrite_plant(self.plant.read_text() + "initial = true\n" + ring)
        self.restart_with_the_guard_stopped()
        self.assertGreater(self.read("line", "Scans"), 0)
        self.assertEqual(self.read("line", "Unblocked"), 0)

    def test_no_scan_runs_on_a_value_that_the_sender_never_had(self):
        self.restart_with_the_guard_stopped()
        self.assertEqual(self.read("line", "Unblocked"), 0)
        self.assertEqual(self.status_of("line")["silent_links"], ["guard"])
        self.run_vplc("start", self.plant, "guard")
        self.wait_for_state("protected")
        self.assertEqual(self.read("line", "Unblocked"), 0)

    def expect_ring_to_start(self, back):
        self.rewrite_plant(self.plant.read_text() + back)
        deploy_with_old_rules(self)
        self.up()
        for name in ("line", "guard"):
            self.wait_for(lambda name=name: self.read(name, "Scans") > 5, "some scans")

    def test_a_ring_of_held_links_starts(self):
        self.expect_ring_to_start(BACK + "hold_inputs = true\n")

    def test_a_ring_of_held_links_starts_on_the_receivers_own_values(self):
        (self.folder / "line.st").write_text("""PROGRAM Member
            VAR Open : INT; Blocked : INT := 100; Scans, Unblocked : DINT; END_VAR
            IF 1000 / Blocked <> 20 THEN Unblocked := Unblocked + 1; END_IF;
            Open := 50; Scans := Scans + 1; END_PROGRAM""")
        self.expect_ring_to_start(BACK + "hold_inputs = true\n")

    def test_a_ring_that_a_held_link_closes_starts(self):
        self.expect_ring_to_start(BACK)

    def test_a_ring_of_held_links_gets_only_values_that_a_scan_has_sent(self):
        (self.folder / "line.st").write_text("""PROGRAM Member
            VAR Open, Blocked, Seen : LDT; Scans, Changes : DINT; END_VAR
            IF Scans = 0 THEN Open := CURRENT_LDT(); END_IF;
            IF Blocked <> Seen THEN Changes := Changes + 1; END_IF;
            Seen := Blocked; Scans := Scans + 1; END_PROGRAM""")
        self.expect_ring_to_start(BACK + "hold_inputs = true\n")
        for name in ("line", "guard"):
            self.wait_for(lambda name=name: self.read(name, "Changes"), "the other's value")
            self.assertEqual(self.read(name, "Changes"), 1)
