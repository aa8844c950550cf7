"""A deploy to a stopped plant is in effect only once a start with no etcd would find it."""

import os
import shutil
from unittest import mock

from deploy import test_behind, test_lost_lines
from with_etcd import WithEtcd


class StoppedCase(test_lost_lines.VersionCase, test_behind.AlarmEtcdCase):
    def deploy_stopped(self, plant=None):
        self.describe()
        done = []

        def is_recorded():
            done.append(self.try_vplc("deploy", plant or self.plant, "--stopped"))
            return done[-1].returncode != 1

        self.wait_for(is_recorded, "the signs of the hosts to end")
        return done[-1]

    def log(self):
        return (self.folder / "errors.log").read_text()


class LoneHostTest(StoppedCase):
    def lay_out(self):
        self.lines["lone"] = {"port": 2, "hosts": ["a"], "standbys": 0}
        self.describe()
        self.run_vplc("check", self.plant)

    def describe(self):
        super().describe()
        self.controllers = ["steady"]

    def deploy_without_a(self, edit):
        self.kill("a")
        (self.folder / "data" / "a").rename(self.folder / "on-another-machine")
        self.rewrite_plant(edit(self.plant.read_text()))
        return self.run_vplc("deploy", self.plant, statuses=(3,)).stderr

    def test_seats_that_are_no_members_prove_nothing(self):
        self.edit(2)
        alone = 'hosts = ["a"]\nstandbys = 0\n'
        said = self.deploy_without_a(lambda text: text.replace(alone, ""))
        self.assertIn("lone: it is not on the disk of a", said)

    def test_what_it_does_after_a_power_loss_must_reach_its_disk(self):
        self.wait_for_state("degraded", ["lone"])
        self.rewrite_plant(self.plant.read_text().replace(
            "standbys = 0\n", 'standbys = 0\nafter_power_loss = "restart"\n'))
        self.run_vplc("deploy", self.plant)
        said = self.deploy_without_a(lambda text: text.replace('"restart"', '"wait"'))
        self.assertIn("lone: it is not on the disk of a", said)


class LateEtcdTest(StoppedCase):
    def setUp(self):
        super().setUp()
        self.stop_plant()
        self.edit(2)

    def start_with_no_etcd(self):
        self.kill_etcd()
        shutil.rmtree(self.folder / "cache")
        self.start("field", self.plant, "field")
        self.start_hosts()

    def test_the_hosts_start_it_with_no_etcd_and_no_compiler(self):
        self.assertEqual(self.deploy_stopped().returncode, 0)
        with mock.patch.dict(os.environ, PATH=""):
            self.start_with_no_etcd()
        self.assert_runs(2)

    def test_one_seat_that_has_it_keeps_the_old_program_off(self):
        for name in "bc":  # On other machines.
            (self.folder / "data" / name).rename(self.folder / name)
        done = self.deploy_stopped()
        self.assertEqual(done.returncode, 3)
        self.assertIn("steady: it is not on the disk of b, c", done.stderr)
        for name in "bc":
            (self.folder / name).rename(self.folder / "data" / name)
        self.kill_etcd()
        self.start("field", self.plant, "field")
        self.start("host", self.plant, "a")
        self.wait_for(lambda: self.status()["hosts"]["a"]["up"], "a")
        for name in "bc":
            self.start("host", self.plant, name)
            self.wait_for_alarm(name, "it lacks revision 2")
        self.start_etcd()
        self.assert_runs(2)

    def test_a_deploy_from_another_folder_is_only_recorded(self):
        desk = self.folder / "desk"
        shutil.copytree(self.folder / "keys", desk / "keys")
        for name in ("counter.st", ".plant.toml.base"):
            shutil.copy(self.folder / name, desk)
        plant = shutil.copy(self.plant, desk)
        self.assertIn("recorded, not in effect", self.deploy_stopped(plant).stderr)
        self.assertEqual(self.deploy_stopped(plant).returncode, 3)
        self.start_apart()
        self.assert_runs(2)
        self.run_vplc("deploy", plant)

    def test_hosts_wait_for_etcd_if_their_revisions_were_replaced(self):
        self.kill_etcd()
        shutil.rmtree(self.folder / "etcd0")
        (self.etcd,) = self.start_etcd()
        # The deploy finds no copy to go on from, but leaves its revision in the data folders.
        shutil.rmtree(self.folder / "cache")
        copies = {file: file.read_bytes() for file in self.folder.glob("data/*/revisions/*.json")}
        for file in copies:
            file.unlink()
        self.assertEqual(self.deploy_stopped().returncode, 0)
        for file, stored in copies.items():
            file.write_bytes(stored)
        self.start_with_no_etcd()
        self.wait_for(lambda: self.log().count("so it needs etcd") == 3, "all to wait")
        self.start_etcd()
        self.assert_runs(2)


class FirstDeployTest(test_lost_lines.VersionCase, WithEtcd):
    def test_one_from_another_folder_is_only_recorded_if_the_plant_has_run(self):
        self.heading += self.place_etcd()
        self.start_etcd()
        self.describe()
        self.start_apart()
        self.stop_plant()
        desk = self.folder / "desk"
        shutil.copytree(self.folder / "keys", desk / "keys")
        self.edit(2)
        shutil.copy(self.folder / "counter.st", desk)
        done = StoppedCase.deploy_stopped(self, shutil.copy(self.plant, desk))
        self.assertEqual(done.returncode, 3)
        self.assertIn("steady: it is not on the disk of", done.stderr)


class FieldTest(StoppedCase):
    def lay_out(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.lines["other"] = {"port": 2, "hosts": ["d"], "standbys": 0}

    def start_apart(self):
        self.run_vplc("check", self.plant)
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()

    def wait_until_whole(self):
        self.wait_for_hosts()
        self.wait_for_state("protected", ["steady"])
        self.status_of("other")
        self.first = self.plant.read_text()

    def run_the_old_revision(self):
        """The field hears of the new one only once the lines run, and d never does."""
        self.stop_plant()
        self.deploy_stopped()
        self.kill_etcd()
        self.forget_the_deploy()
        self.rewrite_plant(self.first)
        self.run_vplc("check", self.plant)
        self.start("field", self.plant, "field")
        for name in "abc":
            self.start("host", self.plant, name)
        self.start("host", self.plant, "d", "--revisions", self.folder / "nowhere")
        for name in ("steady", "other"):
            self.status_of(name)
            self.wait_for_couplers(name)
        self.start_etcd()

    def wait_for_field(self, words):
        self.wait_for(lambda: words in self.log(), f"the field to say '{words}'")

    def test_it_rebuilds_no_couplers_until_their_controller_is_stopped(self):
        self.lines["steady"]["period"] = "60ms"
        self.run_the_old_revision()
        self.wait_for_alarm("a", "revision 2 rebuilds steady, which is running")
        self.wait_for_field("revision 2 yet: it rebuilds steady")
        self.wait_for_couplers("steady")
        self.assertNotIn("couplers of revision 2", self.log())
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_field("couplers of revision 2")
        self.revive("steady")

    def test_it_keeps_the_couplers_of_a_removed_controller_that_runs(self):
        del self.lines["other"]
        self.run_the_old_revision()
        self.wait_for_field("it removes other, which d still runs")
        self.assertNotIn("couplers of revision 2", self.log())

    def test_it_does_not_wait_for_a_host_that_has_left_the_plant(self):
        del self.lines["other"], self.hosts["d"]
        self.run_the_old_revision()
        self.wait_for_field("couplers of revision 2")
