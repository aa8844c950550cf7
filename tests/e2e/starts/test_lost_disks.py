"""A lost disk begins no first run beside new hosts, and holds up none once it has caught up."""

import re
import shutil

from reshape.test_reshape import ReshapeCase
from with_etcd import WithEtcd


class LostDiskCase(ReshapeCase):
    def begin_with(self, hosts):
        self.hosts = hosts
        self.describe()
        self.boot()
        self.status_of("steady")
        self.wait_for(self.has_all_standbys, "all standbys")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")

    def boot(self):
        self.field = self.start("field", self.plant, "field")
        self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.wait_for_hosts()

    def cut_the_power(self):
        for process in (*self.servers.values(), self.field):
            process.kill()
            process.wait()

    def lose_disk(self, host):
        shutil.rmtree(self.folder / "data" / host)

    def blamed(self):
        hosts = self.status()["hosts"]
        return [name for name in hosts if "not formatted" in str(hosts[name].get("alarms"))]

    def assert_boot_starts_nothing_for(self, host):
        log = self.folder / "errors.log"
        log.write_text("")
        self.boot()
        self.wait_for(lambda: re.search("role=(lost|owner)", log.read_text()), "a verdict")
        self.assertNotIn("role=owner", log.read_text())
        self.wait_for_state("lost")
        self.wait_for(lambda: self.blamed() == [host], "the alarm")


class LostDiskTest(LostDiskCase):
    def test_new_hosts_do_not_outvote_the_only_disk_that_had_a_state(self):
        self.begin_with({"a": 1})
        self.cut_the_power()
        self.hosts |= {"b": 2, "c": 3}
        self.describe()
        self.lose_disk("a")
        self.assert_boot_starts_nothing_for("a")

    def test_a_new_controller_starts_beside_a_disk_that_has_caught_up(self):
        self.begin_with({"a": 1, "b": 2})
        self.kill("b")
        self.lose_disk("b")
        self.start("host", self.plant, "b")
        self.wait_until_whole()
        # Its confirmation shows that the new disk has the state.
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4712")
        self.lines["new"] = {"port": 2}
        self.deploy()
        self.wait_for_state("protected")
        self.assertEqual(self.blamed(), [])

    def test_a_resume_after_a_new_period_blames_no_untouched_disk(self):
        self.start_apart()
        self.wait_until_whole()
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"]["period"] = "60ms"
        self.deploy("--rebalance")
        said = []

        def resumed():
            said.append(self.run_vplc("resume", self.plant, "steady", statuses=(0, 1)).stdout)
            return "Restored cycle" in said[-1]

        self.wait_for(resumed, "a resume")
        self.assertNotRegex(said[-1], "(empty|damaged) disk")

    def test_a_host_that_was_started_too_soon_is_formatted_once_it_has_stopped(self):
        self.installed = (self.folder / "c",)
        self.assert_boot_starts_nothing_for("c")
        self.run_vplc("format", self.plant, "c", statuses=(1, 2))
        self.interrupt(self.servers["c"])
        for _ in range(2):
            self.run_vplc("format", self.plant, "c")
        self.start("host", self.plant, "c")
        self.wait_for_state("protected")


class LastDiskTest(WithEtcd, LostDiskCase):
    def write_plant(self):
        self.heading += self.place_etcd()
        super().write_plant()

    def test_nothing_starts_without_etcd_though_no_file_tells_of_a_deploy(self):
        (etcd,) = self.start_etcd()
        old_keys = shutil.copytree(self.folder / "keys", self.folder / "old-keys")
        self.begin_with({"a": 1, "b": 2})
        self.deploy()
        self.kill("b")
        self.hosts = {"a": 1, "c": 3}
        self.describe()
        trial = ("deploy", self.plant, "--dry-run")
        self.wait_for(lambda: self.run_vplc(*trial, statuses=(0, 1)).returncode == 0, "consent")
        self.run_vplc("deploy", self.plant, statuses=(0, 3))
        self.cut_the_power()
        etcd.kill()
        etcd.wait()
        for name in ("data", "cache", "keys"):
            shutil.rmtree(self.folder / name, ignore_errors=True)
        old_keys.rename(self.folder / "keys")
        self.assert_boot_starts_nothing_for("a")
