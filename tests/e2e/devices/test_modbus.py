"""Two pymodbus devices behind one segment, judged by what the devices themselves see."""

import signal
import subprocess

from plant_case import VPLC, PlantCase, own_network

PROGRAM = """
PROGRAM Line
VAR
    Count1 AT %QD0 : UDINT;  Coils1 AT %QW4 : WORD := 16#0205;
    Count2 AT %QD8 : UDINT;  Coils2 AT %QW12 : WORD := 16#0205;
    Echo1 AT %ID0 : UDINT;   Bits1 AT %IW4 : UINT;
    Valid1 AT %IX20.0 : BOOL;
    Count : UDINT := 65530;
END_VAR
    Count := Count + 1;
    Count1 := Count;
    Count2 := Count;
END_PROGRAM
"""
COUPLER = """
[[controller.segment.couplers]]
name = "device{number}"
outputs_at = {offset}
safe = [7, 0, 0, 0, 0x02]
substitute = [0]
own_watchdog = "none"
[controller.segment.couplers.modbus]
address = "{ip}:{port}"
read = [
  {{ table = "input_registers", first = 0, count = 2, word_order = "low_first" }},
  {{ table = "discrete_inputs", first = 0, count = 10 }},
]
write = [
  {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }},
  {{ table = "coils", first = 0, count = 10 }},
]
setup = {{ register = 101, value = 1500 }}
watchdog_register = 100
"""
SAFE, DROPPED, RUNNING_COILS = (7, [1]), (0, []), [0, 2, 9]
FIRST_COUNT = 65531


class Device:
    def __init__(self, case, port, delay_ms):
        words = (case.ip, str(port), str(delay_ms))
        self.process, self.events = case.start_script("modbus_device.py", *words)

    def outputs(self):
        return next(((each["count"], each["coils"]) for each in reversed(self.events())), DROPPED)

    def counts(self):
        return [each["count"] for each in self.events() if each["count"] >= FIRST_COUNT]


class ModbusCase(PlantCase):
    timing = 'period = "50ms"\nwatchdog = "1s"\n'
    delay_ms = 300

    def write_plant(self):
        self.ip = own_network(self.folder) + "9"
        segment = f'status_at = "%IB20"\n[[controller.segment]]\naddress = "{self.ip}:4200"\n'
        couplers = "".join(
            COUPLER.format(number=i + 1, offset=8 * i, ip=self.ip, port=5021 + i) for i in (0, 1)
        )
        self.write_small_plant(PROGRAM, self.timing + segment + couplers)

    def start_all(self):
        self.first, self.second = (Device(self, port, self.delay_ms) for port in (5021, 5022))
        self.field = self.start("field", self.plant, "field")
        self.hosts = {f"host{i}": self.start("host", self.plant, f"host{i}") for i in (1, 2, 3)}
        self.wait_until_whole()
        self.wait_until_driven(self.first)
        self.wait_until_driven(self.second)

    def wait_until_driven(self, device):
        before = max(device.counts(), default=FIRST_COUNT)
        self.wait_for(lambda: device.outputs()[0] > before + 5, "more outputs")


class ModbusTest(ModbusCase):
    def tearDown(self):
        for device in (self.first, self.second):
            self.assert_counts_rise(device)

    def assert_counts_rise(self, device):
        counts = device.counts()  # Once, since it may still be growing.
        self.assertEqual(counts, sorted(counts))

    def wait_for_outputs(self, outputs):
        for device in (self.first, self.second):
            self.wait_for(lambda: device.outputs() == outputs, outputs)

    def wait_until_first_is_invalid(self):
        def invalid():
            values = self.run_vplc("read", self.plant, "line", "Valid1", "Echo1").stdout.split()
            return values == ["FALSE", "0"]

        self.wait_for(invalid, "invalid inputs")
        self.wait_until_driven(self.second)

    def log(self):
        return (self.folder / "errors.log").read_text()

    def test_devices_outlive_a_host_and_go_safe_without_any(self):
        self.start_all()
        self.assertEqual(self.first.events()[0]["count"], SAFE[0])
        self.assertEqual(self.first.outputs()[1], RUNNING_COILS)
        self.wait_for(lambda: self.read("line", "Echo1") > 65536, "both registers to come back")
        self.wait_for(lambda: self.read("line", "Bits1") == 0x205, "the coils to come back")
        self.hosts[self.primary_of("line")].kill()
        self.wait_until_driven(self.first)
        for host in self.hosts.values():
            host.kill()
        self.wait_for_outputs(SAFE)

    def test_a_stopped_field_leaves_them_safe_and_a_dead_one_starves_their_watchdogs(self):
        self.start_all()
        self.assertEqual(self.interrupt(self.field), 0)
        for device in (self.first, self.second):
            last = [each for each in device.events() if each["coils"]][-1]
            self.assertEqual((last["count"], last["coils"]), SAFE)
        self.field = self.start("field", self.plant, "field")
        self.wait_until_driven(self.first)
        self.field.kill()
        self.wait_for_outputs(DROPPED)

    def test_a_frozen_slow_or_dead_device_is_invalid_and_the_other_goes_on(self):
        self.start_all()
        self.first.process.send_signal(signal.SIGSTOP)
        self.wait_until_first_is_invalid()
        self.first.process.send_signal(signal.SIGCONT)
        self.wait_until_driven(self.first)

        self.first.process.send_signal(signal.SIGUSR1)
        self.wait_until_first_is_invalid()
        self.wait_for(lambda: "an exchange takes over a third" in self.log(), "the cause")
        self.wait_for(lambda: self.first.outputs()[0] < FIRST_COUNT, "its outputs to be withdrawn")
        self.first.process.send_signal(signal.SIGUSR1)
        self.wait_until_driven(self.first)

        self.first.process.kill()
        self.wait_until_first_is_invalid()
        self.wait_for(lambda: "cannot connect: Connection refused" in self.log(), "the cause")
        self.assert_counts_rise(self.first)
        self.first = Device(self, 5021, 0)
        self.wait_until_driven(self.first)

    def test_a_register_that_the_device_lacks_is_named(self):
        self.plant.write_text(self.plant.read_text().replace("first = 0", "first = 500", 1))
        self.first, self.second = (Device(self, port, 0) for port in (5021, 5022))
        self.up()
        (log,) = self.folder.glob("logs/field*.log")
        cause = "cannot read input registers 500 to 501: Illegal data address"
        self.wait_for(lambda: cause in log.read_text(), "the cause")
        self.wait_until_first_is_invalid()
        self.assertEqual(self.first.counts(), [])

    def test_an_absent_device_is_not_given_as_a_threat_to_deadlines(self):
        said = self.folder / "up.log"
        with open(said, "w") as output:
            up = subprocess.Popen([VPLC, "up", self.plant], stdout=output)
        self.addCleanup(up.wait)
        self.addCleanup(up.kill)
        self.wait_for(lambda: "The web page" in said.read_text(), "the start")
        (log,) = self.folder.glob("logs/field*.log")
        self.wait_for(lambda: "is absent" in log.read_text(), "the field to miss them")
        self.assertNotIn("absent", said.read_text())
        self.first, self.second = (Device(self, port, 0) for port in (5021, 5022))
        for device in (self.first, self.second):
            self.wait_until_driven(device)

    def test_a_drill_checks_every_output_across_a_kill(self):
        self.first, self.second = (Device(self, port, 0) for port in (5021, 5022))
        self.drill("--duration", "4s", "--kills", "1")
