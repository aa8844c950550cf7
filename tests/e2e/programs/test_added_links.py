"""Links that a deploy adds, and that have had no value yet."""

from plant_case import PlantCase

PROGRAM = """PROGRAM Member VAR Open, {0} : BOOL; Unblocked : DINT; END_VAR
Open := TRUE; IF NOT {0} THEN Unblocked := Unblocked + 1; END_IF; END_PROGRAM"""
TABLES = 'period = "20ms"\n[[controller]]\nname = "guard"\nprogram = "line.st"\nperiod = "20ms"\n'
LINK = '[[link]]\nfrom = "{}.Open"\nto = "{}"\nwatchdog = "20s"\nhold_inputs = true\n'


class AddedLinkTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM.format("Blocked"), TABLES)

    def add(self, text):
        self.rewrite_plant(self.plant.read_text() + text)

    def expect_no_unblocked_scan(self):
        before = self.read("line", "Unblocked")
        goal = self.status_of("line")["cycle"] + 10
        self.wait_for(lambda: self.status_of("line")["cycle"] > goal, "some scans")
        self.assertEqual(self.read("line", "Unblocked"), before)

    def test_a_start_waits_for_a_held_link_that_came_in_the_stop(self):
        self.up()
        for name in ("line", "guard"):
            self.run_vplc("stop", self.plant, name)
        self.add(LINK.format("guard", "line.Blocked"))
        self.run_vplc("deploy", self.plant)
        before = self.read("line", "Unblocked")
        self.run_vplc("start", self.plant, "line")
        self.expect_no_unblocked_scan()
        self.run_vplc("start", self.plant, "guard")
        self.wait_for_state("protected")
        self.assertEqual(self.read("line", "Unblocked"), before)

    def test_a_running_receiver_holds_a_new_variable_only_at_a_stated_value(self):
        self.up()
        self.run_vplc("deploy", self.plant)
        self.run_vplc("stop", self.plant, "guard")
        (self.folder / "line.st").write_text(PROGRAM.format("Barred"))
        self.add(LINK.format("guard", "line.Barred"))
        self.assertIn("needs `initial`", self.run_vplc("deploy", self.plant, statuses=(1,)).stderr)
        self.add("initial = true\n")
        self.run_vplc("deploy", self.plant)
        self.expect_no_unblocked_scan()
        self.wait_for_state("protected", ["line"])
        self.assertIn("No changes", self.run_vplc("deploy", self.plant).stdout)

    def test_a_vital_link_does_not_go_in_one_deploy_with_its_senders_variable(self):
        unlinked = self.plant.read_text()
        self.add('[[link]]\nfrom = "guard.Open"\nto = "line.Blocked"\nwatchdog = "20s"\n')
        self.up()
        self.rewrite_plant(unlinked)
        (self.folder / "line.st").write_text(PROGRAM.format("Blocked").replace("Open", "Ajar"))
        refusal = self.run_vplc("deploy", self.plant, statuses=(1,)).stderr
        self.assertIn("line would run on an old value", refusal)

    def test_check_and_deploy_refuse_a_ring_until_a_link_says_what_to_begin_with(self):
        self.up()
        self.add(LINK.format("line", "guard.Blocked") + LINK.format("guard", "line.Blocked"))
        for command in ("check", "deploy"):
            refusal = self.run_vplc(command, self.plant, statuses=(2,)).stderr
            self.assertIn("guard.Open -> line.Blocked", refusal)
        self.add("initial = true\n")
        self.run_vplc("deploy", self.plant)
        self.expect_no_unblocked_scan()
