"""Open bugs of deploys and restores after an edit."""

from known_bug import known_bug
from plant_case import PlantCase

PROGRAM = """TYPE {lane}In : (North, South); END_TYPE TYPE {lane}Out : (North, South); END_TYPE
FUNCTION_BLOCK F VAR_IN_OUT Lent : BOOL; END_VAR {body} END_FUNCTION_BLOCK
PROGRAM P VAR Lamp : BOOL; One : F; END_VAR
VAR RETAIN Entries : ARRAY[{lane}In#North..{lane}In#South] OF INT := [1, 2];
  Exits : ARRAY[{lane}Out#North..{lane}Out#South] OF INT; END_VAR
One(Lent := Lamp);
END_PROGRAM
"""
CHART = "INITIAL_STEP Idle: Lent(N); END_STEP"


class RefusalTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM.format(lane="Lane", body=CHART), 'period = "200ms"\n')

    def edit(self, lane="Lane", body=CHART):
        (self.folder / "line.st").write_text(PROGRAM.format(lane=lane, body=body))

    def test_a_stopped_controller_drops_a_chart_whose_action_is_on(self):
        self.up()
        self.wait_for(self.is_lit, "the action")
        self.run_vplc("stop", self.plant, "line")
        self.edit(body="Lent := FALSE;")
        with known_bug("stopped-chart-keeps-its-action", "has an action on"):
            self.run_vplc("deploy", self.plant, "--accept-loss")

    def test_a_removed_instance_leaves_no_action_on(self):
        self.up()
        self.wait_for(self.is_lit, "the action")
        self.run_vplc("stop", self.plant, "line")
        source = self.folder / "line.st"
        source.write_text(
            source.read_text().replace("One : F;", "").replace("One(Lent := Lamp)", ""))
        self.run_vplc("deploy", self.plant)
        self.run_vplc("start", self.plant, "line")
        with known_bug("removed-instance-leaves-its-action-on", "stays on"):
            self.assertFalse(self.is_lit(), "it stays on")

    def is_lit(self):
        return "TRUE" in self.run_vplc("read", self.plant, "line", "Lamp").stdout
