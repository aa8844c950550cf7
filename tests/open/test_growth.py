"""Open bugs of what grows with each deploy."""

import os
import pathlib
import resource
from unittest import mock

from known_bug import known_bug
from plant_case import VPLC, PlantCase


def program(count, version):
    names = [f"Valve_{each}_open" for each in range(count)]
    code = "".join(f"{one} := {other};\n" for one, other in zip(names[::10], names[1::10]))
    variables = "".join(f"{name} : BOOL;\n" for name in names)
    return f"PROGRAM Line VAR V : INT; {variables} END_VAR {code} V := {version}; END_PROGRAM"


class GrowthTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(program(10, 0), 'period = "100ms"\n')

    def deploy_versions(self, count, versions):
        for version in versions:
            (self.folder / "line.st").write_text(program(count, version))
            self.run_vplc("deploy", self.plant, "--keep-revisions=2")

    def test_the_cache_lets_go_of_old_programs(self):
        cache = self.folder / "cache"
        self.enterContext(mock.patch.dict(os.environ, VPLC_CACHE=str(cache)))
        self.up()
        for number in range(2000):  # As so many deploys would leave them.
            with open(cache / f"{number:032}.so", "wb") as program:
                program.truncate(180_000)
        self.deploy_versions(10, [1])
        self.assertLess(sum(each.stat().st_size for each in cache.glob("*.so")) >> 20, 257)

    def test_hosts_that_cannot_plan_a_change_stay_up(self):
        up = self.up()
        self.deploy_versions(10, [1])
        pids = [self.pid_of(f"host{number}") for number in (1, 2, 3)]
        hosts = set(pids)
        # Only some limits end a host, so each has another.
        for pid, room in zip(pids, (20, 23, 26)):
            status = pathlib.Path(f"/proc/{pid}/status").read_text()
            limit = (int(status.split("VmData:")[1].split()[0]) << 10) + (room << 20)
            resource.prlimit(pid, resource.RLIMIT_DATA, (limit, limit))
        for count in range(20_000, 40_000, 2_000):
            (self.folder / "line.st").write_text(program(count, 2))
            self.try_vplc("deploy", self.plant)
            hosts &= set(self.processes())
            if len(hosts) < 3:
                break
            self.try_vplc("deploy", self.plant, "--rollback")
        self.kill_up(up)
        with known_bug("planning-at-a-limit-aborts-hosts", "hosts"):
            self.assertEqual(len(hosts), 3, "hosts")

    def test_a_host_gives_back_what_the_compiler_took(self):
        if b"__asan_init" in pathlib.Path(VPLC).read_bytes():
            self.skipTest("the sanitizer has a heap of its own")
        self.up()
        self.deploy_versions(40_000, range(1, 4))

        def megabytes(key):
            status = pathlib.Path(f"/proc/{self.pid_of('host1')}/status").read_text()
            return int(status.split(key + ":")[1].split()[0]) >> 10

        self.wait_for(lambda: megabytes("VmRSS") < 170, "the memory to go back")
        with known_bug("planning-a-large-change-passes-256-mb", "peak"):
            self.assertLess(megabytes("VmHWM"), 256, "peak")
