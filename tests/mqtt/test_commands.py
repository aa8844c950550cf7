"""A command is checked as a whole, and controllers do not wait for each other."""

import test_sparkplug

SLOW = [f"slow{number}" for number in range(9)]
CONTROLLER = """[[controller]]
name = "{0}"
program = "line.st"
period = "{1}"
[[expose]]
tag = "{0}.Speed"
writable = true
"""


def speeds(values):
    return [{"name": "Speed", "int_value": value} for value in values]


class ValuesTest(test_sparkplug.SparkplugCase):
    def setUp(self):
        super().setUp()
        self.attach()
        self.up()
        self.wait_for_data()

    def test_a_pulse_is_not_made_beside_a_bad_value(self):
        pulse = [{"name": "Flag", "boolean_value": value} for value in (True, False)]
        self.refused("too long", lambda: self.scada.send(
            test_sparkplug.COMMANDS, *speeds([1]), *pulse,
            {"name": "Label", "string_value": "x" * 99}))
        self.assertEqual(self.read("line", "Speed"), -300)

    def test_a_number_that_is_named_twice_gets_its_last_value_with_an_alarm(self):
        self.refused("several values in one write",
                     lambda: self.scada.send(test_sparkplug.COMMANDS, *speeds(range(1, 211))))
        self.wait_for_tag("Speed", value=210)
        self.assertEqual(set(self.scada.history["line.Speed"]), {-300, 210})

    def test_text_is_written_in_the_encoding_that_the_tag_has(self):
        for letter in "$FC", "$C3$BC":
            self.run_vplc("write", self.plant, "line", "Label", f"'gr{letter}n'")
            self.wait_for_tag("Label", value="grün")
            self.command("Label", "früh", string_value="früh")
            # Behind any repeats of that command.
            self.command("Speed", len(letter), int_value=len(letter))
            self.assertIn(f"'fr{letter}h'",
                          self.run_vplc("read", self.plant, "line", "Label").stdout)


class Windows1252Test(test_sparkplug.SparkplugCase):
    def test_text_is_written_and_published_in_the_controllers_encoding(self):
        self.plant.write_text(self.plant.read_text().replace(
            'period = "50ms"', 'period = "50ms"\nstrings = "windows-1252"'))
        self.attach()
        self.up()
        self.wait_for_data()
        self.run_vplc("write", self.plant, "line", "Label", "Käse")
        self.wait_for_tag("Label", value="Käse")
        self.command("Label", "Tür €", string_value="Tür €")
        self.assertIn("'T$FCr $80'", self.run_vplc("read", self.plant, "line", "Label").stdout)


class RebirthTest(test_sparkplug.SparkplugCase):
    more_keys = CONTROLLER.format("slow", "1s")

    def test_a_command_is_taken_while_a_deploy_changes_the_tags(self):
        self.attach()
        self.up()
        self.wait_for_data()
        self.rewrite_plant(self.plant.read_text().replace("line.Limit1", "line.Secret"))
        deaths = len(self.scada.deaths)
        self.start("deploy", self.plant)
        self.wait_for(lambda: self.scada.send(test_sparkplug.COMMANDS, *speeds([1]))
                      or "Secret" in self.scada.devices.get("line", ()), "the new birth")
        self.command("Speed", 2, int_value=2)
        self.assertTrue("out of sight" not in self.logs() or len(self.scada.deaths) > deaths)


class NeighbourTest(test_sparkplug.SparkplugCase):
    more_keys = "".join(CONTROLLER.format(name, "500ms") for name in SLOW)

    def test_a_command_waits_for_no_other_controller(self):
        self.attach()
        self.up()
        self.wait_for_data()
        self.wait_for(lambda: set(SLOW) <= set(self.scada.devices), "all births")
        self.command("Speed", 0, int_value=0)
        for name in SLOW:
            for speed in speeds(range(1, 9)):
                self.scada.send(f"DCMD/vplc/{name}", speed)
        self.scada.send(test_sparkplug.COMMANDS, *speeds([7]))
        self.wait_for(lambda: self.scada.tag("line.Speed").value == 7, "the quick one's command")
        self.assertNotIn(8, [self.scada.tag(f"{name}.Speed").value for name in SLOW])
