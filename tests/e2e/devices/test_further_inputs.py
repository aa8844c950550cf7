"""A new program finds true values in inputs that the old one did not declare."""

import contextlib
import struct
import threading
import time

from plant_case import PlantCase, own_network

PROGRAM = "PROGRAM P VAR Status AT %IB0 : BYTE; Flow AT %IW8 : INT; {} END_VAR {}; END_PROGRAM"
NARROW = PROGRAM.format("", "")
WIDE = PROGRAM.format("Level AT %IW10 : INT; Lows : INT;",
                      "IF Status.0 AND Level < 100 THEN Lows := Lows + 1; END_IF")
DEVICE = """period = "20ms"
watchdog = "4s"
[[controller.device]]
name = "tank"
inputs_at = 8
status_at = 0
modbus = {{ address = "{}:5020", read = {{ table = "input_registers", first = 0, count = 2 }} }}
"""


def answer_slowly(link):
    with link, contextlib.suppress(OSError):
        while request := link.recv(300):
            time.sleep(0.2)
            link.sendall(request[:5] + struct.pack(">B2sBHH", 7, request[6:8], 4, 500, 500))


def serve(listener):
    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=answer_slowly, args=[listener.accept()[0]], daemon=True).start()


class SlowSensorTest(PlantCase):
    def write_plant(self):
        ip = own_network(self.folder) + "50"
        threading.Thread(target=serve, args=[self.listen(ip, 5020)], daemon=True).start()
        self.write_small_plant(NARROW, DEVICE.format(ip))

    def deploy(self, program):
        (self.folder / "line.st").write_text(program)
        self.wait_for(lambda: self.try_vplc("deploy", self.plant).returncode == 0, "the deploy")

    def test_a_further_input_never_reads_zero_while_it_counts_as_current(self):
        self.up()
        for _ in range(3):
            self.wait_for(lambda: self.read("line", "Flow") == 500, "a reading")
            self.deploy(WIDE)
            self.assertEqual(self.read("line", "Lows"), 0)
            self.deploy(NARROW)
