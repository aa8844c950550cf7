"""A deploy removes an action that has turned on its caller's variable."""

from plant_case import PlantCase

PROGRAM = """FUNCTION_BLOCK F VAR_IN_OUT Lent : BOOL; END_VAR {body} END_FUNCTION_BLOCK
PROGRAM P VAR Lamp : BOOL; One : F; END_VAR
One(Lent := Lamp);
END_PROGRAM
"""
WITH_CHART = PROGRAM.format(body="INITIAL_STEP Idle: Lent(N); END_STEP")


class RemovedActionTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(WITH_CHART, 'period = "50ms"\n')

    def is_lit(self):
        return "TRUE" in self.run_vplc("read", self.plant, "line", "Lamp").stdout

    def deploy_with_consent(self, program):
        self.up()
        self.wait_for(self.is_lit, "the action")
        (self.folder / "line.st").write_text(program)
        running = self.run_vplc("deploy", self.plant, "--accept-loss", statuses=(1,))
        self.assertIn("nothing was changed", running.stderr)
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_state("stopped")
        unasked = self.run_vplc("deploy", self.plant, statuses=(1,))
        self.assertIn("! an action that the new program lacks is on (by One.Idle)", unasked.stdout)
        self.run_vplc("deploy", self.plant, "--accept-loss")
        self.run_vplc("start", self.plant, "line")

    def test_a_stopped_controller_drops_a_chart_whose_action_is_on(self):
        self.deploy_with_consent(PROGRAM.format(body="Lent := FALSE;"))
        self.wait_for(lambda: not self.is_lit(), "the new code")

    def test_a_removed_instance_leaves_its_action_on_only_with_consent(self):
        self.deploy_with_consent("PROGRAM P VAR Lamp : BOOL; END_VAR END_PROGRAM")
        self.assertTrue(self.is_lit())
