"""The open bug of links that a deploy adds."""

from known_bug import known_bug
from plant_case import PlantCase

PROGRAM = """PROGRAM Member VAR Open, Blocked : BOOL; Unblocked : DINT; END_VAR
Open := TRUE; IF NOT Blocked THEN Unblocked := Unblocked + 1; END_IF; END_PROGRAM"""
TABLES = 'period = "20ms"\n[[controller]]\nname = "guard"\nprogram = "line.st"\nperiod = "20ms"\n'
LINK = '[[link]]\nfrom = "guard.Open"\nto = "line.Blocked"\nhold_inputs = true\n'


class AddedLinkTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES)

    def test_a_start_waits_for_a_held_link_that_came_in_the_stop(self):
        self.up()
        for name in ("line", "guard"):
            self.run_vplc("stop", self.plant, name)
        self.rewrite_plant(self.plant.read_text() + LINK)
        self.run_vplc("deploy", self.plant)
        before = self.read("line", "Unblocked")
        self.run_vplc("start", self.plant, "line")
        with known_bug("held-link-added-in-a-stop", "unblocked"):
            self.assertEqual(self.read("line", "Unblocked"), before, "unblocked")
