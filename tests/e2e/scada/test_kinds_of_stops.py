"""Each write of a stop value is made, and refuses the starts that were sent before it."""

import socket
import struct

from plant_case import PATIENCE_SECONDS, PlantCase, own_network
from scada_case import addresses_of

PORT = 5020
PROGRAM = """PROGRAM Line
VAR Motor AT %QX0.0 : BOOL; Run, Halt, Own, Spare : BOOL; Command : WORD; Speed : REAL; END_VAR
Motor := Run AND NOT Halt;
END_PROGRAM
"""
TABLES = """period = "200ms"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", outputs = 1 }}]
[modbus_server]
port = {port}
"""
EXPOSED = {
    "Run": "false\ncoil = 0", "Halt": "true\ncoil = 1\nmomentary = true", "Own": "false\ncoil = 2",
    "Spare": '"none"\ncoil = 3', "Command": "0", "Command.0": "false", "Speed": "0",
}


def frame(pdu):
    return struct.pack(">HHHB", 1, 0, len(pdu) + 1, 1) + pdu


def coil(place, value):
    return frame(struct.pack(">BHH", 5, place, 0xFF00 * value))


class KindsOfStopsTest(PlantCase):
    def write_plant(self):
        text = TABLES.format(network=own_network(self.folder), port=PORT)
        for tag, keys in EXPOSED.items():
            text += f'[[expose]]\ntag = "line.{tag}"\nwritable = true\nstop_value = {keys}\n'
        self.write_small_plant(PROGRAM, text)

    def setUp(self):
        super().setUp()
        self.up()

    def write(self, tag, value, *words):
        return self.try_vplc("write", self.plant, "line", *words, "--", tag, value).returncode == 0

    def value(self, tag):
        return self.run_vplc("read", self.plant, "line", tag).stdout.strip()

    def new_id(self):
        return "--id", self.run_vplc("id", self.plant, "line").stdout.strip()

    def panel(self):
        ip = addresses_of(self.plant)["host1"].split(":")[0]
        return self.enterContext(socket.create_connection((ip, PORT), PATIENCE_SECONDS))

    def test_a_panels_start_undoes_no_other_clients_stop_in_a_plants_first_run(self):
        panel = self.panel()
        self.assertTrue(self.write("Halt", "TRUE"))
        panel.sendall(coil(0, True))
        panel.recv(100)
        self.assertEqual(self.value("Run"), "FALSE")

    def test_the_stop_of_a_bit_is_no_start_of_its_word(self):
        self.assertTrue(self.write("Command", "3"))
        older = self.new_id()
        self.assertTrue(self.write("Halt", "TRUE"))
        self.assertTrue(self.write("Command.0", "FALSE", *older))
        older = self.new_id()
        self.assertTrue(self.write("Halt", "TRUE"))
        self.assertFalse(self.write("Command.2", "TRUE", *older))

    def test_a_zero_with_a_sign_is_a_stop(self):
        self.assertTrue(self.write("Speed", "5.0"))
        older = self.new_id()
        self.assertTrue(self.write("Speed", "-0.0"))
        self.assertFalse(self.write("Speed", "7.0", *older))

    def test_a_forced_button_holds_up_no_other_stop_of_its_block(self):
        self.assertTrue(self.write("Run", "TRUE"))
        self.run_vplc("force", self.plant, "line", "Halt", "FALSE")
        panel = self.panel()
        panel.sendall(frame(struct.pack(">BHHBB", 15, 0, 2, 1, 0b10)))
        self.assertEqual(panel.recv(100)[7:], bytes([0x8F, 11]))
        self.assertEqual(self.value("Run"), "FALSE")

    def test_a_stop_value_that_its_variable_cannot_hold_is_refused(self):
        (program,) = self.folder.glob("*.st")
        program.write_text(PROGRAM.replace("Speed : REAL", "Speed : INT(1..9)"))
        checked = self.try_vplc("check", self.plant)
        self.assertNotEqual(checked.returncode, 0)
        self.assertIn("cannot hold the 'stop_value' 0", checked.stderr)
