"""A field under edits, deploys and restarts, judged by what its Modbus devices are sent."""

import contextlib
import os
import pathlib
import shutil
import signal
import socket
import struct
import threading
import time

from plant_case import PlantCase, own_network

PROGRAM = """
PROGRAM Line
VAR First AT %QW0 : WORD;  Second AT %QW2 : WORD;  Scans : DINT; END_VAR
    First := 11;  Second := 22;  Scans := Scans + 1;
END_PROGRAM
"""
LINE = '[[controller]]\nname = "line"\n'
TIMES = 'program = "line.st"\nperiod = "50ms"\nwatchdog = "2s"\n'
LOCKING = "stay_safe = true"


class Device:
    """Notes each value that function 6 writes, and calls `on_write` before it answers."""

    def __init__(self, listener):
        self.port, self.values, self.on_write = listener.getsockname()[1], [], lambda: None
        threading.Thread(target=self.accept, args=(listener,), daemon=True).start()

    def accept(self, listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=listener.accept()[:1], daemon=True).start()

    def serve(self, connection):
        with connection, contextlib.suppress(OSError):
            while len(request := connection.recv(12, socket.MSG_WAITALL)) == 12:
                if request[7] != 6:
                    connection.sendall(request[:5] + bytes([3, request[6], request[7] | 128, 1]))
                    continue
                self.values.append(struct.unpack(">H", request[10:])[0])
                self.on_write()
                connection.sendall(request)


class FieldCase(PlantCase):
    def write_plant(self):
        self.ip = own_network(self.folder) + "9"
        self.write_small_plant(PROGRAM, 'period = "50ms"\n')
        self.hosts = self.plant.read_text().split("[[controller]]")[0]

    def setUp(self):
        super().setUp()
        self.one, self.two = (
            Device(self.listen(self.ip, port))
            for port in (5020, 5021)
        )

    def segment(self, port=4200):
        return f'[[controller.segment]]\naddress = "{self.ip}:{port}"\n'

    def coupler(self, name, device, at, keys="", count=1):
        return f"""[[controller.segment.couplers]]
name = "{name}"
outputs_at = {at}
{keys}
own_watchdog = "none"
[controller.segment.couplers.modbus]
address = "{self.ip}:{device.port}"
write = [{{ table = "holding_registers", first = 0, count = {count} }}]
register_function = 6
watchdog_register = "none"
"""

    def controller(self, name):
        return f'[[controller]]\nname = "{name}"\n{TIMES}'

    def describe(self, *parts):
        self.rewrite_plant(self.hosts + LINE + TIMES + self.segment() + "".join(parts))

    def deploy(self, *parts):
        self.describe(*parts)
        self.run_vplc("deploy", self.plant)

    def start_all(self, *parts):
        self.describe(*parts)
        self.run_vplc("check", self.plant)
        self.start_field()
        for number in (1, 2, 3):
            self.start("host", self.plant, f"host{number}")
        self.wait_until_whole()

    def start_field(self):
        self.field = self.start("field", self.plant, "field", log_name="field.log")

    def end_field(self):
        self.assertEqual(self.interrupt(self.field), 0)

    def wait_for_log(self, text):
        self.wait_for(lambda: text in (self.folder / "field.log").read_text(), text)

    def switch(self, *words, statuses=(0,)):
        self.run_vplc("coupler", self.plant, "line", *words, statuses=statuses)

    def wait_until_sent(self, device, value):
        count = len(device.values)
        self.wait_for(lambda: value in device.values[count:], f"{value} at {device.port}")

    def assert_locked(self, name, device):
        count = len(device.values)
        self.wait_for(lambda: len(device.values) > count + 30, "more requests")
        self.wait_for(lambda: name in self.status_of("line").get("locked_couplers", []), "a lock")
        self.assertEqual(set(device.values[count:]), {0})


class RightMachineTest(FieldCase):
    def test_a_field_on_another_map_drives_nothing_and_raises_an_alarm(self):
        couplers = [self.coupler("heater", self.one, 0), self.coupler("pump", self.two, 2)]
        self.start_all(*couplers)
        self.wait_until_sent(self.one, 11)
        self.end_field()
        self.describe(*couplers[::-1])
        self.start_field()
        self.wait_for(lambda: "another description of heater, pump" in str(self.status()), "alarm")
        self.end_field()
        self.describe(*couplers)
        self.start_field()
        self.wait_until_sent(self.two, 22)
        self.assertNotIn("another description", str(self.status()))
        self.assertEqual((set(self.one.values), set(self.two.values)), ({0, 11}, {0, 22}))

    def test_a_reset_reaches_only_the_coupler_named_and_only_in_time(self):
        couplers = [self.coupler("a", self.one, 0, LOCKING)]
        couplers.append(self.coupler("b", self.two, 2, LOCKING))
        self.start_all(*couplers)
        self.describe(*couplers[::-1])
        self.field.send_signal(signal.SIGSTOP)
        self.switch("b", "reset", statuses=(1,))
        self.field.send_signal(signal.SIGCONT)
        self.wait_for(lambda: len(self.status_of("line").get("locked_couplers", [])) == 2, "locks")
        self.assert_locked("a", self.one)
        self.switch("a", "reset")
        self.wait_until_sent(self.one, 11)
        self.assert_locked("b", self.two)
        self.assertNotIn(22, self.two.values)

    def test_a_deploy_does_not_drop_callers_of_the_field(self):
        def listeners():
            name = f"@vplc-field-{socket.inet_aton(self.ip).hex()}-4200"
            with open("/proc/net/unix") as sockets:
                rows = [line.split() for line in sockets if name in line]
            return [row[6] for row in rows if row[3] == "00010000"]

        self.start_all(self.coupler("lamp", self.one, 0))
        self.wait_for(listeners, "its panel")
        before = listeners()
        self.run_vplc("deploy", self.plant)
        self.wait_for_log("couplers of revision 1")
        self.assertEqual(listeners(), before)

    def test_a_lock_follows_its_machine(self):
        lamp = self.coupler("lamp", self.one, 0)
        self.start_all(lamp, self.coupler("press", self.two, 2, LOCKING))
        self.assert_locked("press", self.two)
        self.switch("press", "reset")
        self.wait_until_sent(self.two, 22)
        self.deploy(lamp, self.coupler("punch", self.two, 2, LOCKING))
        self.wait_for_log("couplers of revision 2")
        self.switch("punch", "reboot")
        self.wait_until_sent(self.two, 0)
        self.deploy(lamp)
        self.run_vplc("deploy", self.plant, "--rollback")
        self.assert_locked("punch", self.two)
        for keeps_folder in (True, False):
            self.end_field()
            if not keeps_folder:
                shutil.rmtree(self.folder / "data" / "field-field", ignore_errors=True)
            self.start_field()
            self.assert_locked("punch", self.two)

    def test_a_deploy_does_not_release_a_machine_that_has_not_been_back(self):
        def hang_up():
            raise OSError

        def is_left_alone():
            count = len(self.two.values)
            time.sleep(1.5)
            return len(self.two.values) == count

        lamp = self.coupler("lamp", self.one, 0)
        press = self.coupler("press", self.two, 2, LOCKING)
        self.start_all(lamp, press)
        self.assert_locked("press", self.two)
        self.switch("press", "reset")
        self.wait_until_sent(self.two, 22)
        self.run_vplc("stop", self.plant, "line")
        self.end_field()
        self.two.on_write = hang_up
        self.start_field()
        self.run_vplc("start", self.plant, "line")
        self.wait_until_sent(self.one, 11)
        self.deploy(lamp)
        self.wait_for_log("couplers of revision 2")
        self.wait_for(is_left_alone, "the field to let go")
        self.deploy(lamp, press)
        self.wait_for_log("couplers of revision 3")
        self.two.on_write = lambda: None
        self.assert_locked("press", self.two)
        self.switch("press", "reset")
        self.wait_until_sent(self.two, 22)

    def test_a_deploy_does_not_give_a_device_two_fields(self):
        self.hosts += '[[field]]\nname = "field"\n[[field]]\nname = "east"\n'
        lamp = self.coupler("lamp", self.one, 0)
        self.start_all(lamp, self.coupler("pump", self.two, 2))
        self.describe(lamp, self.controller("extra"), 'field = "east"\n', self.segment(4201),
                      self.coupler("pump", self.two, 0))
        self.assertIn("two masters", self.run_vplc("deploy", self.plant, statuses=(1,)).stderr)

    def test_a_field_that_was_paused_sends_no_old_output(self):
        self.start_all(self.coupler("drive", self.one, 0, LOCKING, count=2))
        paused = threading.Event()

        def pause():
            if self.one.values[-1] == 11 and not paused.is_set():
                self.field.send_signal(signal.SIGSTOP)
                os.waitpid(self.field.pid, os.WUNTRACED)
                paused.set()

        self.assert_locked("drive", self.one)
        self.one.on_write = pause
        self.switch("reset")
        self.wait_for(paused.is_set, "the pause")
        time.sleep(2.5)
        self.field.send_signal(signal.SIGCONT)
        self.assert_locked("drive", self.one)
        self.assertNotIn(22, self.one.values)


class OwnFailureTest(FieldCase):
    def test_no_controller_holds_up_another(self):
        lamp = self.coupler("lamp", self.one, 0)
        self.start_all(lamp, self.controller("overseer"))
        self.deploy(lamp, self.controller("overseer"))
        self.run_vplc("stop", self.plant, "overseer")
        added = self.controller("extra") + self.segment(4201) + self.coupler("pump", self.two, 0)
        self.deploy(lamp, added)
        self.wait_until_sent(self.two, 11)

        self.end_field()
        keys = self.folder / "keys" / "field-field.key"
        lines = keys.read_text().splitlines(keepends=True)
        keys.write_text("".join(line for line in lines if not line.startswith("extra")))
        with socket.socket(type=socket.SOCK_DGRAM) as squatter:
            squatter.bind((self.ip, 4201))
            self.start_field()
            self.wait_for_log("no key for 'extra'")
            self.wait_until_sent(self.one, 11)
            keys.write_text("".join(lines))
            self.wait_for_log("already in use")
        self.wait_until_sent(self.two, 11)

    def test_a_hung_device_delays_no_deploy_and_no_other_devices_safe(self):
        lamp = '[[controller.segment.couplers]]\nname = "lamp"\noutputs = 2\noutputs_at = 2\n'
        self.start_all(lamp, self.coupler("meter", self.one, 0, 'watchdog = "300s"'))
        self.wait_until_sent(self.one, 11)
        woken = threading.Event()
        self.addCleanup(woken.set)
        self.one.on_write = woken.wait
        self.deploy(lamp)
        self.deploy(lamp, self.controller("extra"), self.segment(4201),
                    self.coupler("pump", self.two, 0, 'watchdog = "300s"'))
        self.wait_until_sent(self.two, 11)
        self.field.terminate()
        self.wait_for(lambda: self.two.values[-1] == 0, "safe")

    def test_deploys_leave_no_threads_or_descriptors_behind(self):
        def counts():
            return [len(os.listdir(f"/proc/{self.field.pid}/{each}")) for each in ("task", "fd")]

        def grow_to(size):
            more = "".join(self.segment(4201 + i) + 'couplers = ["0/2"]\n' for i in range(size))
            self.deploy(self.coupler("lamp", self.one, 0), more)

        self.start_all(self.coupler("lamp", self.one, 0))
        grow_to(1)
        self.wait_for_log("couplers of revision 2")
        threads, descriptors = counts()
        for size in (2, 3, 4, 12, 1):
            grow_to(size)
        # A thread that has just begun has not opened all of its own.
        self.wait_for(lambda: counts()[0] <= threads and counts()[1] <= descriptors + 4, "as few")
        self.wait_until_sent(self.one, 11)

    def test_the_controllers_that_deploys_add_share_their_threads(self):
        def workers():
            with contextlib.suppress(OSError):
                return sum(name.read_text().startswith("field-") for name in
                           pathlib.Path(f"/proc/{self.field.pid}/task").glob("*/comm"))

        parts = [self.coupler("lamp", self.one, 0)]
        self.start_all(*parts)
        for number in (1, 2, 3):
            parts += [self.controller(f"more{number}"), self.segment(4200 + number),
                      self.coupler("horn", self.two, 0) if number == 1 else 'couplers = ["1/2"]\n']
            self.deploy(*parts)
            self.wait_for_log(f"couplers of revision {number + 1}")
        self.wait_until_whole()
        self.wait_until_sent(self.two, 11)
        self.wait_for(lambda: workers() == 4, "two crews")

    def test_up_lets_its_field_reach_no_device_beyond_loopback(self):
        self.describe(self.coupler("lamp", self.one, 0))
        up = self.up()
        (words,) = [words for words in self.processes().values() if words[1] == "field"]
        self.assertIn("--loopback", words)
        self.assertEqual(self.interrupt(up), 0)
