"""The description must say which of a panel's writes stop, and none of those is refused."""

import json
import re
import shutil
import socket
import struct

import revision_file
from plant_case import PATIENCE_SECONDS, PlantCase, own_network
from scada_case import addresses_of, is_confirmed, panel_at

PORT = 5020
WRITE_REGISTER = 6
PROGRAM = """PROGRAM Line
VAR Motor AT %QX0.0 : BOOL; Idle AT %QX0.1 : BOOL; Fan AT %QX0.2 : BOOL; Pump AT %QX0.3 : BOOL;
    Trip AT %QX0.4 : BOOL; Drive AT %QW2 : INT;
    Start, Stop, Halt, Command, Open, Speed, Order, Cancel : INT; Ordered : BOOL; END_VAR
Motor := (Motor OR Start = 1) AND Stop = 0;
Idle := NOT Motor;
Fan := Halt = 0;
Pump := Command = 1;
Trip := Open = 1;
Drive := Speed;
Ordered := (Ordered OR Order = 1) AND Cancel = 0;
END_PROGRAM
"""
STOP_VALUES = {"Start": 0, "Stop": 1, "Halt": 1, "Command": 2, "Open": 1, "Speed": "none",
               "Order": 0, "Cancel": 1}
TAGS = list(STOP_VALUES)
TABLES = """period = "50ms"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", outputs = 6 }}]
[modbus_server]
port = {port}
"""


class CommandsCase(PlantCase):
    def write_plant(self):
        text = TABLES.format(network=own_network(self.folder), port=PORT)
        for register, tag in enumerate(TAGS):
            text += f'[[expose]]\ntag = "line.{tag}"\nregister = {register}\nas = "INT"\n'
            text += "writable = true\n"
            text += f"stop_value = {STOP_VALUES[tag]!r}\n"
        self.write_small_plant(PROGRAM, text)

    def setUp(self):
        super().setUp()
        self.running = self.up()
        self.hosts = addresses_of(self.plant)

    def is_on(self, tag):
        return self.run_vplc("read", self.plant, "line", tag).stdout == "TRUE\n"

    def link_from_before(self, *writes):
        """Opens a connection to one host, and then makes the writes through another."""
        address = (self.hosts["host1"].split(":")[0], PORT)
        link = self.enterContext(socket.create_connection(address, PATIENCE_SECONDS))
        self.is_on("Motor")
        for tag, value in writes:
            self.write_elsewhere(tag, value)
        return link

    def write_elsewhere(self, tag, value):
        def is_made():
            with panel_at(self.hosts["host2"], PORT) as panel:
                return is_confirmed(panel.write_register, TAGS.index(tag), value,
                                    stops=value == STOP_VALUES[tag])

        self.wait_for(is_made, "a confirmed write")

    @staticmethod
    def send(link, tag, value):
        link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, WRITE_REGISTER, TAGS.index(tag), value))

    def is_made(self, link, tag, value):
        """False if the host ends the connection. A busy machine's exception is no verdict."""
        answers = []

        def is_judged():
            self.send(link, tag, value)
            answers.append(link.recv(100))
            return answers[-1][7:8] in (b"", bytes([WRITE_REGISTER]))

        self.wait_for(is_judged, "a verdict")
        return answers[-1] != b""


class PanelCommandsTest(CommandsCase):
    def test_a_delayed_start_button_undoes_no_stop_button_and_a_stop_behind_it_is_made(self):
        held = self.link_from_before(("Stop", 1), ("Stop", 0))
        self.assertFalse(self.is_made(held, "Start", 1))
        self.assertFalse(self.is_on("Motor"))

        self.write_elsewhere("Start", 1)
        self.write_elsewhere("Start", 0)
        self.assertTrue(self.is_on("Motor"))
        for tag, value in [("Stop", 1), ("Stop", 0), ("Start", 1), ("Halt", 1)]:
            self.send(held, tag, value)
        self.wait_for(lambda: not self.is_on("Fan"), "the last of those writes")
        self.assertFalse(self.is_on("Motor"))

    def test_a_stop_of_any_value_is_made_on_an_idle_connection(self):
        for before, stop, output in [
                ([("Start", 1), ("Start", 0)], ("Stop", 1), "Motor"),
                ([("Stop", 0), ("Start", 1), ("Start", 0), ("Stop", 0)], ("Stop", 1), "Motor"),
                ([("Halt", 0)], ("Halt", 1), "Fan"),
                ([("Command", 1)], ("Command", 2), "Pump")]:
            with self.subTest(before=before):
                idle = self.link_from_before(*before)
                self.assertTrue(self.is_on(output))
                self.assertTrue(self.is_made(idle, *stop))
                self.assertFalse(self.is_on(output))

    def test_a_delayed_setpoint_or_command_overwrites_no_later_one(self):
        self.assertTrue(self.is_made(self.link_from_before(("Speed", 3)), "Open", 1))
        held = self.link_from_before(("Speed", 3))
        self.send(held, "Speed", 1)
        self.assertEqual(held.recv(100)[7], 0x80 | WRITE_REGISTER)
        self.assertFalse(self.is_made(self.link_from_before(("Command", 2)), "Command", 1))
        self.assertEqual((self.is_on("Trip"), self.is_on("Pump")), (True, False))
        self.assertEqual(self.read("line", "Drive"), 3)

    def test_commands_that_show_at_no_output_keep_their_order(self):
        self.is_made(self.link_from_before(("Cancel", 1), ("Cancel", 0)), "Order", 1)
        self.assertFalse(self.is_on("Ordered"), "the delayed start was made")
        self.is_made(self.link_from_before(("Order", 1), ("Cancel", 0)), "Cancel", 1)
        self.assertFalse(self.is_on("Ordered"), "the stop was refused")


class NoStopValuesTest(CommandsCase):
    """The plant is off, and its revision has no stop values, like one that 0.5.0 stored."""

    def setUp(self):
        super().setUp()
        self.run_vplc("deploy", self.plant)
        self.interrupt(self.running)
        self.bare = re.sub(r"stop_value.*\n", "", self.plant.read_text())
        file = self.folder / "revisions/1.json"
        revision = revision_file.decode(file.read_bytes())
        del revision["signature"]
        self.assertIn("stop_value", revision["description"])
        file.write_text(json.dumps(revision | {"description": self.bare}))
        for mark in self.folder.glob("keys/revisions-*.known"):
            mark.unlink()
        # With a list of signers, an unsigned revision would count as forged.
        (self.folder / "keys/revisions.pub").unlink()
        for copies in list(self.folder.glob("data/host*/revisions")):
            shutil.rmtree(copies)

    def test_nothing_runs_or_deploys_a_description_without_them(self):
        self.rewrite_plant(self.bare)
        for _ in ("from the revision", "from the file"):
            for command, *more in (["check"], ["deploy"], ["host", "host1"]):
                self.assertRegex(self.run_vplc(command, self.plant, *more, statuses=(2,)).stderr,
                                 r"plant.toml:\d+: a panel can write line.Cancel")
            done = self.run_vplc("up", self.plant, statuses=(1, 2))
            self.assertIn("needs a 'stop_value'", done.stdout + done.stderr)
            shutil.rmtree(self.folder / "revisions", ignore_errors=True)

    def test_a_delayed_start_undoes_no_stop(self):
        self.up()
        held = self.link_from_before(("Stop", 1), ("Stop", 0))
        self.assertFalse(self.is_made(held, "Start", 1), "the delayed start was made")
        self.assertTrue(self.is_made(self.link_from_before(("Cancel", 0)), "Cancel", 1))
        self.run_vplc("deploy", self.plant)
        self.assertIn("needs a 'stop_value'",
                      self.run_vplc("deploy", self.plant, "--rollback", statuses=(2,)).stderr)
