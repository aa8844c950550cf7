"""A plant whose field can fall behind the revisions, and a Modbus device to judge it by."""

import time

from plant_case import PlantCase, own_network
from devices.test_safe_outputs import CONTROLLER, ON, PROGRAM, Device
from with_etcd import WithEtcd

# Longer than a field takes to notice both that etcd and that the hosts are gone.
WATCH_SECONDS = 5
SECOND_DEVICE = """
[[controller.segment.couplers]]
name = "lamps"
outputs_at = 8
own_watchdog = "none"
modbus = {{ address = "{ip}:5022", watchdog_register = "none", write = [{block}] }}
"""
OLD_FIELD = '[[field]]\nname = "field"\n'


class WatchedDevice(Device):
    written_at = off_at = 0.0

    def answer(self, request: bytes) -> bytes:
        self.written_at = time.monotonic()
        if request[6:] == b"\0":
            self.off_at = self.written_at
        return super().answer(request)


class BehindCase(WithEtcd, PlantCase):
    watchdog = "500ms"

    def write_plant(self) -> None:
        self.ip = own_network(self.folder) + "9"
        self.write_small_plant(PROGRAM, CONTROLLER.format(
            ip=self.ip, stay_safe="false", period="50ms", watchdog=self.watchdog))
        self.rewrite_plant(f'name = "mill"\n{self.place_etcd(self.ip)}{self.plant.read_text()}')
        self.run_vplc("check", self.plant)

    def setUp(self) -> None:
        super().setUp()
        self.device = WatchedDevice(self.listen(self.ip, 5021))
        (self.etcd,) = self.start_etcd()

    def start_hosts(self) -> None:
        self.hosts = [self.start("host", self.plant, f"host{number}") for number in (1, 2, 3)]

    def start_cut_off(self) -> None:
        """It has the same description, but nothing answers where it looks for the revisions."""
        own = self.folder / "cut-off.toml"
        text = self.plant.read_text().replace(":2379", ":2399")
        own.write_text('cache = "cut-off-cache"\n' + text)
        self.field = self.start("field", own, "field")

    def start_field_without_etcd(self) -> None:
        self.start_cut_off()
        self.start_hosts()
        self.wait_until_whole()
        self.wait_for(lambda: self.device.outputs() == ON, "outputs")

    def edit(self, old: str, new: str) -> None:
        self.assertIn(old, self.plant.read_text())
        self.rewrite_plant(self.plant.read_text().replace(old, new))

    def stop_and_deploy(self, *options: str) -> None:
        self.run_vplc("stop", self.plant, "line")
        self.deploy_rebuild(*options)

    def deploy_rebuild(self, *options: str) -> None:
        self.run_vplc("check", self.plant)
        self.run_vplc("deploy", self.plant, *options)

    def rebuild(self, *options: str) -> None:
        self.stop_and_deploy(*options)
        self.wait_until_rebuilt()

    def assert_left_alone(self, device: WatchedDevice) -> None:
        time.sleep(WATCH_SECONDS)
        before = device.written_at
        time.sleep(WATCH_SECONDS)
        self.assertEqual(device.written_at, before, "still written")

    def log(self) -> str:
        return (self.folder / "errors.log").read_text()

    def add_lamps(self) -> tuple[str, WatchedDevice]:
        block = '{ table = "coils", first = 0, count = 8 }'
        lamps = SECOND_DEVICE.format(ip=self.ip, block=block)
        self.rewrite_plant(self.plant.read_text() + lamps)
        return lamps, WatchedDevice(self.listen(self.ip, 5022))

    def start_and_deploy(self) -> None:
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_until_whole()
        self.run_vplc("deploy", self.plant)

    def assert_still_served(self, device: WatchedDevice) -> None:
        time.sleep(WATCH_SECONDS)
        late = time.monotonic()
        self.wait_for(lambda: device.written_at > late, "a later request")

    def move_west(self, other_fields: str = "") -> None:
        self.describe_west(other_fields)
        self.rebuild_for_west()

    def rebuild_for_west(self, *options: str) -> None:
        """That field does not run yet. A copy that outlives the rebuild may wait for its vote."""

        def settled() -> bool:
            found = self.status()["controllers"]["line"]
            doubts = {"stranded", "unasked", "awaited"} & found.keys()
            is_stranded = found["state"] == "unknown" and doubts == {"stranded"}
            return is_stranded or found["state"] in ("lost", "stopped")

        self.stop_and_deploy(*options)
        self.wait_for(settled, "line to wait for a resume, or for its new field")

    def describe_west(self, other_fields: str = "") -> None:
        self.edit('name = "line"\n', 'name = "line"\nfield = "west"\n')
        self.edit(f"{self.ip}:4200", f"{self.ip}:4300")
        self.rewrite_plant(self.plant.read_text() + '[[field]]\nname = "west"\n' + other_fields)
