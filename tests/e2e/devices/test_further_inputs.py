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


def answer_slowly(link, answers):
    with link, contextlib.suppress(OSError):
        while request := link.recv(300):
            time.sleep(0.2)
            if not answers or answers.is_set():
                link.sendall(request[:5] + struct.pack(">B2sBHH", 7, request[6:8], 4, 500, 500))


def serve(listener, answers=None):
    with contextlib.suppress(OSError):
        while True:
            words = [listener.accept()[0], answers]
            threading.Thread(target=answer_slowly, args=words, daemon=True).start()


class SlowSensorTest(PlantCase):
    def write_plant(self):
        ip = own_network(self.folder) + "50"
        self.answers = threading.Event()
        self.answers.set()
        words = [self.listen(ip, 5020), self.answers]
        threading.Thread(target=serve, args=words, daemon=True).start()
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

    def test_nor_does_it_if_the_primary_has_yet_to_read_the_device(self):
        self.up()
        self.wait_for(lambda: self.read("line", "Flow") == 500, "a reading")
        self.answers.clear()
        self.run_vplc("drain", self.plant, self.primary_of("line"))
        threading.Timer(3, self.answers.set).start()
        self.deploy(WIDE)
        self.assertEqual(self.read("line", "Lows"), 0)


class SilentSensorTest(PlantCase):
    """The device holds its inputs, and the program cannot tell that it is silent."""

    def write_plant(self):
        ip = own_network(self.folder) + "50"
        device = DEVICE.format(ip).replace("status_at = 0", "hold_inputs = true")
        self.write_small_plant(NARROW, device)
        self.answers = threading.Event()
        self.answers.set()
        words = [self.listen(ip, 5020), self.answers]
        threading.Thread(target=serve, args=words, daemon=True).start()

    def test_a_start_names_the_device_whose_further_input_it_waits_for(self):
        self.up()
        self.run_vplc("stop", self.plant, "line")
        self.answers.clear()
        self.wait_for(lambda: self.status_of("line").get("silent_couplers"), "the silence")
        (self.folder / "line.st").write_text(WIDE.replace("Status.0 AND ", ""))
        self.run_vplc("deploy", self.plant)
        self.assertIn("couplers answer: tank", self.run_vplc("start", self.plant, "line").stdout)
        self.answers.set()
        self.wait_for_state("protected")
        self.assertEqual([self.read("line", tag) for tag in ("Level", "Lows")], [500, 0])
