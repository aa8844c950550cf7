"""Outputs that must go safe and stay so, judged by what a Modbus device itself holds."""

import contextlib
import re
import socket
import struct
import subprocess
import threading
import time

from plant_case import PATIENCE_SECONDS, PlantCase, own_network

PROGRAM = """
PROGRAM Line
VAR
    First AT %QB0 : BYTE;  Second AT %QB1 : BYTE;  Third AT %QB2 : BYTE;
    Scans : DINT;
END_VAR
    First := 255;  Second := 255;  Third := 255;
    Scans := Scans + 1;
END_PROGRAM
"""
CONTROLLER = """
period = "{period}"
watchdog = "{watchdog}"
[[controller.segment]]
address = "{ip}:4200"
[[controller.segment.couplers]]
name = "valves"
stay_safe = {stay_safe}
own_watchdog = "none"
[controller.segment.couplers.modbus]
address = "{ip}:5021"
write = [
  {{ table = "coils", first = 0, count = 8 }},
  {{ table = "coils", first = 8, count = 8 }},
  {{ table = "coils", first = 16, count = 8 }},
]
watchdog_register = "none"
[[controller.segment.couplers]]
name = "sensors"
inputs = 1
"""
# A field that stalls for a third of its watchdog locks a coupler with stay_safe.
PATIENT_WATCHDOG = "4s"
READ_COILS = 1
ON, OFF = [255] * 3, [0] * 3


class Device:
    """Three blocks of coils. Any request feeds its watchdog, which clears them."""

    def __init__(self, listener: socket.socket) -> None:
        self.blocks, self.fed, self.watchdog_seconds = list(OFF), 0.0, 1000.0
        self.second_block = "works"
        self.first_block_hangs = False
        self.dead, self.requests_while_dead = False, 0
        self.lock = threading.Lock()
        threading.Thread(target=self.accept, args=(listener,), daemon=True).start()

    def outputs(self) -> list[int]:
        with self.lock:
            if time.monotonic() > self.fed + self.watchdog_seconds:
                self.blocks = list(OFF)
            return list(self.blocks)

    def accept(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=listener.accept()[:1], daemon=True).start()

    def serve(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            while head := connection.recv(7, socket.MSG_WAITALL):
                request = connection.recv(head[5] - 1, socket.MSG_WAITALL)
                if reply := self.answer(request):
                    connection.sendall(head[:5] + bytes([len(reply) + 1]) + head[6:] + reply)

    def answer(self, request: bytes) -> bytes:
        self.outputs()
        with self.lock:
            if self.dead:
                self.requests_while_dead += 1
                return bytes([request[0] | 128, 11])  # As its gateway says.
            self.fed = time.monotonic()
            block = struct.unpack(">H", request[1:3])[0] // 8
            if block == 0 and self.first_block_hangs:
                return b""
            if block == 1 and self.second_block != "works":
                return bytes([request[0] | 128, 4]) if self.second_block == "refuses" else b""
            if request[0] == READ_COILS:
                return bytes([READ_COILS, 1, self.blocks[block]])
            self.blocks[block] = request[6]
            return request[:5]


class SafeOutputsCase(PlantCase):
    stay_safe, period, watchdog = "false", "50ms", "500ms"

    def write_plant(self) -> None:
        self.ip = own_network(self.folder) + "9"
        self.write_small_plant(PROGRAM, CONTROLLER.format(
            ip=self.ip, stay_safe=self.stay_safe, period=self.period, watchdog=self.watchdog))

    def setUp(self) -> None:
        super().setUp()
        self.device = Device(self.listen(self.ip, 5021))
        self.field = self.start_field()
        self.start_hosts()
        if self.stay_safe == "true":
            self.wait_for(lambda: "locked_couplers" in self.status_of("line"), "its lock")
            self.switch("valves", "reset")
        self.wait_for_outputs(ON)

    def start_hosts(self) -> None:
        self.servers = [self.start("host", self.plant, f"host{number}") for number in (1, 2, 3)]
        self.wait_until_whole()

    def start_field(self) -> subprocess.Popen[bytes]:
        return self.start("field", self.plant, "field")

    def start_field_and_wait(self) -> None:
        log = self.folder / "errors.log"
        before = log.read_text().count("is in service")
        self.field = self.start_field()
        self.wait_for(lambda: log.read_text().count("is in service") > before, "the device")

    def wait_for_outputs(self, outputs: list[int]) -> None:
        self.wait_for(lambda: self.device.outputs() == outputs, outputs)

    def switch(self, coupler: str, action: str) -> None:
        self.run_vplc("coupler", self.plant, "line", coupler, action)


class SafeOutputsTest(SafeOutputsCase):
    def test_a_block_that_fails_keeps_no_other_on_and_is_left_to_the_devices_watchdog(self) -> None:
        for failure in ("refuses", "hangs"):
            self.device.watchdog_seconds = 1000
            self.device.second_block = failure
            self.wait_for_outputs([0, 255, 0])
            self.device.watchdog_seconds = 1.5
            self.wait_for_outputs(OFF)
            self.assertIn("ALARM", (self.folder / "errors.log").read_text())
            self.device.second_block = "works"
            self.wait_for_outputs(ON)

    def test_nor_does_a_first_block_that_hangs(self) -> None:
        self.device.first_block_hangs = True
        self.wait_for_outputs([255, 0, 0])

    def test_a_field_that_ends_in_a_quiet_pause_tries_once_more(self) -> None:
        self.device.second_block = "refuses"
        self.wait_for_outputs([0, 255, 0])
        self.wait_for(lambda: time.monotonic() > self.device.fed + 2.5, "a long pause")
        self.device.second_block = "works"
        self.assertEqual(self.interrupt(self.field), 0)
        self.assertEqual(self.device.outputs(), OFF)

    def test_a_dead_unit_is_not_logged_at_every_attempt(self) -> None:
        log = self.folder / "errors.log"
        before = log.read_text().count(" is absent")
        self.device.dead = True
        self.wait_for(lambda: self.device.requests_while_dead > 8, "several attempts")
        self.assertIn(log.read_text().count(" is absent") - before, (1, 2))

    def test_a_stop_calls_outputs_safe_only_when_the_device_has_taken_them(self) -> None:
        self.assertIn("are at their safe values", self.run_vplc("stop", self.plant, "line").stdout)
        self.assertEqual(self.device.outputs(), OFF)
        self.run_vplc("start", self.plant, "line")
        self.wait_for_outputs(ON)
        self.device.second_block = "hangs"
        said = self.run_vplc("stop", self.plant, "line").stdout
        self.assertRegex(said, "MAY STILL BE ON.*: valves")
        self.wait_for(lambda: "outputs may be on" in self.table(), "the note")

    def test_the_program_waits_for_a_silent_couplers_inputs(self) -> None:
        self.switch("sensors", "off")
        self.wait_for_outputs(OFF)
        self.wait_for(lambda: "waits for inputs" in self.table(), "the note")
        self.assertRegex(self.run_vplc("start", self.plant, "line").stdout, "Not running.*sensors")
        scans = self.read("line", "Scans")
        time.sleep(0.5)
        self.assertEqual((self.read("line", "Scans"), self.device.outputs()), (scans, OFF))
        self.switch("sensors", "on")
        self.wait_for_outputs(ON)

    def test_a_quick_restart_of_the_field_is_a_trip(self) -> None:
        def trips() -> int:
            return sum(map(int, re.findall(r"trips: (\d+)", self.table())))

        scans = self.read("line", "Scans")
        self.wait_for(lambda: self.read("line", "Scans") > scans + 4, "more scans")
        before = trips()
        self.assertEqual(self.interrupt(self.field), 0)
        self.start_field()
        self.wait_for(lambda: trips() >= before + 2, "a trip of each coupler")
        self.wait_for(lambda: "tripped" in self.run_vplc("events", self.plant).stdout, "the event")

    def table(self) -> str:
        return self.run_vplc("status", self.plant, statuses=(0, 1)).stdout


class StaySafeTest(SafeOutputsCase):
    stay_safe, watchdog = "true", PATIENT_WATCHDOG

    def assert_needs_a_reset(self) -> None:
        self.wait_for(lambda: "silent_couplers" not in self.status_of("line"), "the couplers")
        self.wait_for_outputs(OFF)
        scans = self.read("line", "Scans")
        self.wait_for(lambda: self.read("line", "Scans") > scans + 20, "more scans")
        self.assertEqual(self.device.outputs(), OFF)

    def test_only_a_reset_releases_it_unless_it_was_halted_before_its_field_ended(self) -> None:
        for end in (lambda: self.field.kill(), lambda: self.field.terminate()):
            for _driven_and_then_locked in range(2):
                end()
                self.field.wait()
                self.start_field_and_wait()
                self.assert_needs_a_reset()
            self.switch("valves", "reset")
            self.wait_for_outputs(ON)

        self.stop_program_and_field()
        self.field = self.start_field()
        self.wait_for(lambda: "silent_couplers" not in self.status_of("line"), "the couplers")
        self.run_vplc("start", self.plant, "line")
        self.wait_for_outputs(ON)

    def test_a_reset_does_not_wait_for_a_device_that_is_away(self) -> None:
        self.device.dead = True
        self.wait_for(lambda: "silent_couplers" in self.status_of("line"), "its absence")
        said = self.run_vplc("coupler", self.plant, "line", "valves", "reset", statuses=(1,))
        self.assertIn("still locked: valves", said.stderr)
        said = self.run_vplc("coupler", self.plant, "line", "reset")
        self.assertIn("still locked: 1", said.stderr)
        self.device.dead = False
        self.assert_needs_a_reset()

    def test_a_start_while_its_field_is_away_locks_it(self) -> None:
        self.stop_program_and_field()
        self.run_vplc("start", self.plant, "line")
        self.field = self.start_field()
        self.assert_needs_a_reset()
        self.switch("valves", "reset")
        self.wait_for_outputs(ON)

    def restart_plant(self, state: str, by_command: bool = False) -> None:
        if by_command:
            self.run_vplc("shutdown", self.plant)
        for server in self.servers:
            server.terminate()
        for server in self.servers:
            self.assertEqual(server.wait(PATIENCE_SECONDS), 0)
        self.assertEqual(self.interrupt(self.field), 0)
        # The field comes first, so the program does not wait for it.
        self.start_field_and_wait()
        self.servers = [self.start("host", self.plant, f"host{number}") for number in (1, 2, 3)]
        self.wait_for_hosts()
        self.wait_for_state(state)
        self.wait_for(lambda: "silent_couplers" not in self.status_of("line"), "the couplers")

    def test_it_does_not_come_back_on_after_a_shutdown(self) -> None:
        self.restart_plant("protected", by_command=True)
        self.assert_needs_a_reset()

    def test_a_clean_restart_of_the_plant_needs_a_reset_unless_it_was_stopped(self) -> None:
        self.run_vplc("stop", self.plant, "line")
        self.restart_plant("stopped")
        cycle = self.status_of("line")["cycle"]
        self.wait_for(lambda: self.status_of("line")["cycle"] > cycle + 20, "more scans")
        self.run_vplc("start", self.plant, "line")
        self.wait_for_outputs(ON)
        self.restart_plant("protected")
        self.assert_needs_a_reset()
        self.run_vplc("stop", self.plant, "line")
        cycle = self.status_of("line")["cycle"]
        self.wait_for(lambda: self.status_of("line")["cycle"] > cycle + 20, "more scans")
        self.assertIn("valves", self.status_of("line").get("locked_couplers", []))

    def stop_program_and_field(self) -> None:
        self.run_vplc("stop", self.plant, "line")
        self.wait_for_outputs(OFF)
        self.assertEqual(self.interrupt(self.field), 0)
        self.wait_for(lambda: len(self.status_of("line").get("silent_couplers", [])) == 2,
                      "both couplers to fall silent")
