"""Buttons of a controller whose program or host is of another revision than the description."""

from calls.test_order import OrderCase
from plant_case import own_network

PROGRAM = """PROGRAM Line
VAR Motor AT %QX0.0 : BOOL; Jog, Halt, Copy : BOOL; ScansOn : INT; END_VAR
Motor := Jog;
IF Jog THEN ScansOn := ScansOn + 1; END_IF;
END_PROGRAM
"""
TABLES = """period = "50ms"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", outputs = 1, watchdog = "20s" }}]
[[controller]]
name = "other"
program = "line.st"
period = "50ms"
[[controller.segment]]
address = "{network}20:4201"
couplers = [{{ name = "more", outputs = 1, watchdog = "20s" }}]
[[expose]]
tag = "line.Halt"
writable = true
momentary = true
stop_value = true
"""
LINK = '[[link]]\nfrom = "line.Jog"\nto = "other.Copy"\n'
BUTTON = '[[expose]]\ntag = "line.Jog"\nwritable = true\nmomentary = true\n'


class OutdatedPressesTest(OrderCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, TABLES.format(network=own_network(self.folder)))

    def test_a_button_that_a_link_once_took_is_pressed(self):
        text = self.plant.read_text()
        self.rewrite_plant(text + LINK)
        self.up()
        for more in LINK, "", BUTTON:
            self.rewrite_plant(text + more)
            self.run_vplc("deploy", self.plant)
        self.run_vplc("write", self.plant, "line", "Jog", "TRUE")
        self.assertEqual([self.value("Jog"), self.value("ScansOn")], ["FALSE", "1"])

    def test_a_primary_that_has_missed_a_deploy_takes_no_press(self):
        self.up()

        def write(tag, value):
            """As the MQTT node does, when it has a later revision."""
            answers = []
            self.wait_for(lambda: answers.append(self.call(
                self.link(self.primary_of("line")), "PUT", f"tags/{tag}", value,
                **{"Vplc-Direct": "1", "Vplc-Via": "mqtt 7"}))
                or answers[-1]["result"] == "done" or "lacks revision 7" in answers[-1]["message"],
                "the primary's answer")
            return answers[-1]["result"]

        self.assertEqual([write("Jog", "TRUE"), write("Jog", "FALSE"), write("Halt", "TRUE")],
                         ["unavailable", "done", "done"])
        self.assertEqual(self.value("ScansOn"), "0")
