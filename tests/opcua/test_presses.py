"""A tag that a deploy has made momentary."""

from asyncua import ua
from opcua_case import OpcUaCase

BUTTON = '[[expose]]\ntag = "line.Enable"\nwritable = true\nmomentary = true\n'


class PressesTest(OpcUaCase):
    def test_a_write_is_a_press_and_a_stopped_program_refuses_it(self):
        self.up()
        self.rewrite_plant(self.plant.read_text().replace('"line.Enable", ', "") + BUTTON)
        source = self.folder / "line.st"
        source.write_text(source.read_text().replace(
            "Lamp := Enable;", "IF Enable THEN Hidden := Hidden + 1; END_IF;"))
        self.run_vplc("deploy", self.plant)
        session = self.patient_session(self.serve())
        self.assertEqual(session.write("Enable", ua.Variant(True)), "Good")
        self.assertIs(session.value("Enable").Value, False)
        self.assertGreater(self.read("line", "Hidden"), 0)
        self.run_vplc("stop", self.plant, "line")
        self.wait_for(lambda: self.finish(session.send(("Enable", ua.Variant(True))))
                      == ["BadInvalidState"], "a refusal")
