"""Deploys that give a Modbus device another coupler, judged by what the device is sent."""

import contextlib
import socket

import test_field
from test_field import LOCKING


class ReadDevice(test_field.Device):
    """Its input registers hold 0."""

    def serve(self, connection):
        with connection, contextlib.suppress(OSError):
            while len(request := connection.recv(12, socket.MSG_WAITALL)) == 12:
                if request[7] == 4:
                    size = 2 * request[11]
                    request = request[:5] + bytes([3 + size, request[6], 4, size]) + bytes(size)
                else:
                    self.values.append(int.from_bytes(request[10:], "big"))
                connection.sendall(request)


class SuccessionTest(test_field.FieldCase):
    def setUp(self):
        super().setUp()
        self.press = ReadDevice(self.enterContext(socket.create_server((self.ip, 5022))))
        self.lamp = self.coupler("lamp", self.one, 0)

    def reading(self, name, registers, keys=""):
        read = f'read = [{{ table = "input_registers", first = 0, count = {registers} }}]\n'
        return self.coupler(name, self.press, 2, keys) + read

    def start_locking(self):
        self.start_all(self.lamp, self.reading("press", 1, LOCKING))
        self.assert_locked("press", self.press)
        self.switch("press", "reset")
        self.wait_until_sent(self.press, 22)

    def test_a_coupler_whose_inputs_are_needed_takes_the_device_of_one_that_goes(self):
        self.start_all(self.lamp, self.reading("press", 1))
        self.wait_until_sent(self.press, 22)
        self.run_vplc("deploy", self.plant)
        lit = len(self.one.values)
        for change in (lambda: self.deploy(self.lamp, self.reading("punch", 2)),
                       lambda: self.run_vplc("deploy", self.plant, "--rollback")):
            count = len(self.press.values)
            change()
            self.wait_for(lambda count=count: 0 in self.press.values[count:], "the old one's end")
            self.wait_until_sent(self.press, 22)
            ended = self.press.values.index(0, count)
            after = self.press.values[ended:]
            self.assertEqual(after, sorted(after), "two couplers wrote to it at once")
        self.assertEqual(set(self.one.values[lit:]), {11})

    def test_a_running_program_does_not_restart_a_stay_safe_machine_under_a_new_coupler(self):
        self.start_locking()
        self.deploy(self.lamp, self.reading("punch", 2, LOCKING))
        self.wait_until_sent(self.press, 0)
        self.assert_locked("punch", self.press)
        self.switch("punch", "reset")
        self.wait_until_sent(self.press, 22)
