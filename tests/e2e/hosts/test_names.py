"""What has a name with no address is only down. The names are in a private /etc/hosts."""

import ctypes
import pathlib
import subprocess
import tempfile
import unittest.mock

from devices.test_safe_outputs import OFF, PROGRAM, Device
from plant_case import PlantCase, own_network

CLONE_NEWNS = 0x20000
PRIVATE: list[pathlib.Path] = []
HOSTS = ("host1", "host2", "host3")


def setUpModule():
    """Gives this process and its children their own names, and no name server."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        raise unittest.SkipTest("it needs a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    folder = pathlib.Path(unittest.enterModuleContext(tempfile.TemporaryDirectory()))
    for name, text in (("hosts", ""), ("nsswitch.conf", "passwd: files\nhosts: files\n")):
        (folder / name).write_text(text)
        subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)
    PRIVATE.append(folder)


class NamesTest(PlantCase):
    def write_plant(self):
        self.network = own_network(self.folder)
        self.write_small_plant(
            "PROGRAM Line VAR Scans : DINT; END_VAR Scans := Scans + 1; END_PROGRAM",
            'period = "100ms"\nhosts = ["host1", "host2", "host3"]\n'
            f'[[controller.segment]]\naddress = "{self.network}9:4200"\ncouplers = "1/1"\n',
        )
        self.plant.write_text(self.plant.read_text().replace(f"{self.network}3:", "third:"))

    def name_third(self, known):
        (PRIVATE[0] / "hosts").write_text(f"{self.network}3 third\n" if known else "")

    def start_all(self):
        self.start("field", self.plant, "field")
        return {name: self.start("host", self.plant, name) for name in HOSTS}

    def test_the_others_start_without_it_and_reach_it_later(self):
        self.name_third(False)
        self.assertIn("host3 counts as down", self.run_vplc("check", self.plant).stdout)
        hosts = self.start_all()
        # Nothing shows that this is the plant's first run, so it takes an operator's word.
        self.wait_for(lambda: "without host3" in str(self.status()["hosts"]), "an alarm")
        self.wait_for_state("starting")
        self.run_vplc("resume", self.plant, "line", "--force")
        self.run_vplc("start", self.plant, "line")
        self.wait_for_state("protected")
        self.assertFalse(self.status()["hosts"]["host3"]["up"])

        self.name_third(True)
        self.wait_until_whole()
        self.interrupt(hosts["host2"])
        self.wait_for(lambda: "host3" in self.status_of("line")["standbys"], "its use as a standby")
        self.wait_for_state("protected")

    def test_the_others_follow_a_name_that_moves(self):
        self.name_third(True)
        hosts = self.start_all()
        self.wait_until_whole()
        self.interrupt(hosts["host3"])
        (PRIVATE[0] / "hosts").write_text(f"{self.network}33 third\n")
        self.start("host", self.plant, "host3")
        self.wait_until_whole()
        self.assertIn("host3", self.hosts_of_copies("line"))

    def test_a_deploy_removes_it(self):
        self.name_third(True)
        hosts = self.start_all()
        self.wait_until_whole()
        self.interrupt(hosts["host3"])
        self.name_third(False)
        self.wait_for_state("protected")
        self.assertGreater(self.read("line", "Scans"), 0)

        text = self.plant.read_text().replace(', "host3"', "")
        self.rewrite_plant(text.replace('[[host]]\nname = "host3"\naddress = "third:4100"\n', ""))
        self.assertIn("- host host3", self.run_vplc("deploy", self.plant).stdout)
        self.assertEqual(list(self.status()["hosts"]), ["host1", "host2"])
        self.wait_for_state("protected")


class DeviceNamesTest(PlantCase):
    """`Valid` tells of the named coupler."""

    def write_plant(self):
        self.network = own_network(self.folder)
        self.name_it(False)
        self.write_small_plant(
            "PROGRAM Line VAR Scans : DINT; Valid AT %IX20.0 : BOOL; END_VAR\n"
            "Scans := Scans + 1; END_PROGRAM",
            'period = "100ms"\nwatchdog = "1s"\nstatus_at = "%IB20"\n' + self.segment(),
        )

    def segment(self):
        return '[[controller.segment]]\naddress = "cabinet:4200"\ncouplers = "1/1"\n'

    def name_it(self, known):
        (PRIVATE[0] / "hosts").write_text(f"{self.network}9 cabinet\n" if known else "")

    def is_valid(self):
        return self.run_vplc("read", self.plant, "line", "Valid").stdout.strip() in ("1", "TRUE")

    def test_the_plant_starts_and_deploys_without_it_and_reaches_it_later(self):
        self.assertIn("'cabinet' has no address", self.run_vplc("check", self.plant).stdout)
        self.start("field", self.plant, "field")
        for name in HOSTS:
            self.start("host", self.plant, name)
        self.wait_until_whole()
        self.assertFalse(self.is_valid())
        program = self.folder / "line.st"
        program.write_text(program.read_text().replace("+ 1;", "+ 2;"))
        self.assertIn("controllers changed: 1", self.run_vplc("deploy", self.plant).stdout)
        scans = self.read("line", "Scans")

        self.name_it(True)
        self.wait_for(self.is_valid, "its inputs")
        self.assertGreater(self.read("line", "Scans"), scans)
        self.assertIn("No changes", self.run_vplc("deploy", self.plant).stdout)
        self.name_it(False)
        self.assertIn("No changes", self.run_vplc("deploy", self.plant).stdout)
        self.assertTrue(self.is_valid())


class ModbusNamesTest(DeviceNamesTest):
    def segment(self):
        self.start_script("modbus_device.py", f"{self.network}9", "5021", "300")
        return (
            f'[[controller.segment]]\naddress = "{self.network}9:4200"\n'
            '[[controller.segment.couplers]]\n[controller.segment.couplers.modbus]\n'
            'address = "cabinet:5021"\nread = { table = "input_registers", first = 0, count = 2 }\n'
        )


class RenumberedTest(PlantCase):
    """The pump comes back at another address, and a heater has its old one."""

    table = "[[controller.device]]"

    def write_plant(self):
        self.network = own_network(self.folder)
        self.name_pump(8)
        self.write_small_plant(
            PROGRAM, f'period = "50ms"\nwatchdog = "2s"\n{self.table.format(self.network)}\n'
            'own_watchdog = "none"\n'
            'modbus = { address = "pump:5021", watchdog_register = "none", '
            'write = { table = "coils", first = 0, count = 8 } }\n')

    def name_pump(self, last):
        (PRIVATE[0] / "hosts").write_text(f"{self.network}{last} pump\n" if last else "")

    def test_it_gets_its_own_outputs_and_no_other_device_does(self):
        old, new = (Device(self.listen(f"{self.network}{last}", 5021)) for last in (8, 9))
        self.up()
        self.wait_for(lambda: old.outputs()[0], "outputs")
        old.dead = True
        self.wait_for(lambda: self.status_of("line").get("silent_couplers"), "its trip")
        self.name_pump(None)
        old.blocks, old.dead = list(OFF), False
        self.wait_for(lambda: old.outputs()[0] or any(
            "absent: its name has no" in log.read_text() for log in self.folder.glob("logs/*.log")),
            "a verdict")
        self.assertEqual(old.outputs(), OFF)
        self.name_pump(9)
        self.wait_for(lambda: new.outputs()[0], "outputs at the new address")
        self.assertEqual(old.outputs(), OFF)

    def test_one_in_service_keeps_its_address_through_a_drain(self):
        old, new = (Device(self.listen(f"{self.network}{last}", 5021)) for last in (8, 9))
        self.up()
        self.wait_for(lambda: old.outputs()[0], "outputs")
        self.name_pump(9)
        # The other hosts test their ways to it every 2 s.
        goal = self.read("line", "Scans") + 100
        self.wait_for(lambda: self.read("line", "Scans") > goal, "two tests")
        self.run_vplc("drain", self.plant, self.primary_of("line"))
        self.run_vplc("stop", self.plant, "line")
        self.assertEqual((old.outputs(), new.fed), (OFF, 0))

    def test_it_keeps_an_address_that_its_name_still_has(self):
        self.enterContext(unittest.mock.patch.dict("os.environ", RESOLV_MULTI="on"))
        device = Device(self.listen(f"{self.network}8", 5021))
        self.up()
        self.wait_for(lambda: device.outputs()[0], "outputs")
        (PRIVATE[0] / "hosts").write_text(f"{self.network}9 pump\n{self.network}8 pump\n")
        device.dead = True
        self.wait_for(lambda: self.status_of("line").get("silent_couplers"), "its trip")
        device.blocks, device.dead = list(OFF), False
        self.wait_for(lambda: device.outputs()[0], "its return")


class RenumberedAtAFieldTest(RenumberedTest):
    table = '[[controller.segment]]\naddress = "{}9:4200"\n[[controller.segment.couplers]]'
