"""A field that cannot read the revisions, judged by what its Modbus device is sent."""

import signal
import time

from devices.behind_case import SECOND_DEVICE, WATCH_SECONDS, BehindCase, WatchedDevice
from devices.test_safe_outputs import OFF, ON, PROGRAM

SPARE = "Spare : INT; "


class FieldBehindTest(BehindCase):
    def test_a_restart_keeps_a_coupler_of_the_old_program_though_no_other_answers(self) -> None:
        dead = SECOND_DEVICE.format(ip=self.ip, block='{ table = "coils", first = 0, count = 8 }')
        self.edit('[[controller.segment.couplers]]\nname = "sensors"\ninputs = 1\n', dead)
        self.start_with_a_spare_variable(PROGRAM)
        text = self.plant.read_text()
        self.restart_amid_a_deploy(text[:text.index("[[controller.segment.couplers]]")] + dead)
        self.device.blocks = list(OFF)
        for host in self.hosts:
            host.send_signal(signal.SIGCONT)
        self.wait_for(lambda: self.device.outputs() == ON, "the old program's outputs")

    def start_with_a_spare_variable(self, program: str) -> None:
        (self.folder / "line.st").write_text(program.replace("Scans :", SPARE + "Scans :", 1))
        self.start_and_deploy()

    def restart_amid_a_deploy(self, description: str) -> None:
        """Leaves the hosts frozen, and etcd down."""
        # The new program lacks it. The deploy cannot see the force, which then holds up the change.
        self.run_vplc("force", self.plant, "line", "Spare", "5")
        program = self.folder / "line.st"
        program.write_text(program.read_text().replace(SPARE, ""))
        for host in self.hosts:
            host.send_signal(signal.SIGSTOP)
        self.rewrite_plant(description)
        self.run_vplc("deploy", self.plant, statuses=(3,))
        self.wait_for(lambda: "couplers of revision 2" in self.log(), "the revision")
        for process in (self.etcd, self.field):
            process.kill()
            process.wait()
        self.start("field", self.plant, "field")

    def test_a_restart_leaves_a_device_to_the_coupler_of_the_old_program(self) -> None:
        block = '{ table = "coils", first = 0, count = 8 }'
        self.rewrite_plant(self.plant.read_text() + SECOND_DEVICE.format(ip=self.ip, block=block))
        self.edit("outputs_at = 8", "outputs_at = 4")
        program = PROGRAM.replace("Scans :", "Lamps AT %QB4 : BYTE := 9; Scans :", 1)
        lamps = WatchedDevice(self.listen(self.ip, 5022))
        self.start_with_a_spare_variable(program)
        renamed = ('"lamps"\noutputs_at = 4', '"signs"\noutputs_at = 8')
        self.restart_amid_a_deploy(self.plant.read_text().replace(*renamed))
        self.wait_for(lambda: "line/signs is made safe" in self.log(), "the new coupler")
        for host in self.hosts:
            host.send_signal(signal.SIGCONT)
        lamps.blocks = list(OFF)
        self.wait_for(lambda: lamps.outputs()[0] == 9, "the old program's outputs")

    def follow_missed_period(self, before: str, after: str) -> None:
        self.edit('period = "50ms"\nwatchdog = "500ms"', f'period = "{before}"')
        self.start_field_without_etcd()
        self.run_vplc("deploy", self.plant)
        self.edit(before, after)
        self.rebuild("--rebalance")
        self.run_vplc("resume", self.plant, "line")
        self.run_vplc("start", self.plant, "line")
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")
        scans = self.read("line", "Scans")
        self.wait_for(lambda: self.read("line", "Scans") > scans + 2, "more scans")

    def test_its_default_watchdog_follows_a_shorter_period(self) -> None:
        self.follow_missed_period("3000ms", "100ms")
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")
        for host in self.hosts:
            host.kill()
        died = time.monotonic()
        self.wait_for(lambda: self.device.off_at > died, "its safe values")
        self.assertLess(self.device.off_at - died, 5, "the old watchdog takes 6 s")

    def test_its_default_watchdog_follows_a_longer_period(self) -> None:
        self.follow_missed_period("100ms", "1000ms")
        began, scans = time.monotonic(), self.read("line", "Scans")
        self.wait_for(lambda: self.read("line", "Scans") > scans + 2, "more scans")
        self.assertLess(self.device.off_at, began, "it trips between two frames")

    def test_it_keeps_a_device_safe_until_its_hosts_return(self) -> None:
        self.start_field_without_etcd()
        for host in self.hosts:
            host.kill()
            host.wait()
        late = time.monotonic() + WATCH_SECONDS
        self.wait_for(lambda: self.device.written_at > late, "a later request")
        # As after a power cut of the device.
        self.device.blocks = list(ON)
        self.wait_for(lambda: self.device.outputs() == OFF, "its safe values")
        self.start_hosts()
        self.wait_for(lambda: all(each["up"] for each in self.status()["hosts"].values()), "hosts")
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "line")
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")

    def test_a_field_that_reads_the_revisions_goes_on_feeding_its_device(self) -> None:
        self.start("field", self.plant, "field")
        self.wait_for(lambda: self.device.written_at, "a first request")
        late = time.monotonic() + WATCH_SECONDS
        self.wait_for(lambda: self.device.written_at > late, "a later request")

    def test_safe_values_that_it_has_missed_raise_an_alarm(self) -> None:
        self.start_field_without_etcd()
        self.run_vplc("deploy", self.plant)
        self.edit("stay_safe = false", "stay_safe = true\nsafe = [7, 7, 7]")
        self.rebuild()
        self.run_vplc("resume", self.plant, "line")
        self.run_vplc("start", self.plant, "line", statuses=(0, 1))

        def has_verdict() -> bool:
            alarms = str(self.status()["hosts"])
            return "another description of valves" in alarms or self.device.outputs() == ON

        self.wait_for(has_verdict, "an alarm or outputs")
        self.assertEqual(self.device.outputs(), OFF)
        said = self.run_vplc("stop", self.plant, "line", statuses=(0, 1))
        self.assertIn("have not confirmed their safe values", said.stdout + said.stderr)
