"""A controller gives up a host only while it runs, and each change of hosts can be made."""

import json
import os
import re
import shutil

import revision_file
from deploy.test_behind import AlarmCase
from with_etcd import WithEtcd

NEEDS_A_RUN = "Only a running plant gives up a seat"


class HostsCase(AlarmCase):
    def setUp(self):
        super().setUp()
        self.lay_out()
        self.describe()
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        self.write(4711)

    def lay_out(self):
        """It keeps all three hosts."""

    def write(self, value):
        self.run_vplc("write", self.plant, "steady", "Setpoint", str(value))

    def start_host(self, name):
        self.servers[name] = self.start("host", self.plant, name)

    def cut_the_power(self):
        processes = [*self.servers.values(), self.field]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def boot(self):
        """Says whether the controller started by itself."""
        log = self.folder / "errors.log"
        earlier = log.read_text()
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()

        def verdicts():
            return re.findall(r"role=(lost|owner)", log.read_text().removeprefix(earlier))

        self.wait_for(verdicts, "a verdict")
        self.wait_for_hosts()
        return verdicts()[0] == "owner"

    def deploy_once_it_may(self, *options):
        self.describe()
        trial = ("deploy", self.plant, "--dry-run", *options)
        self.wait_for(lambda: self.run_vplc(*trial, statuses=(0, 1)).returncode == 0, "consent")
        return self.deploy(*options)

    def replace(self, old, new):
        self.kill(old)
        del self.servers[old], self.hosts[old]
        self.hosts |= new
        self.deploy_once_it_may()

    def resume(self, *options):
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "steady", *options)
        self.run_vplc("start", self.plant, "steady")

    def assert_runs_with(self, value):
        self.wait_until_whole()
        self.assertEqual(self.read("steady", "Setpoint"), value)


class ThreeHostsTest(HostsCase):
    def test_a_stopped_plant_gives_up_no_seat(self):
        self.stop_hosts()
        first = self.hosts
        for self.hosts in ({"a": 1, "b": 2, "d": 4}, {"a": 1, "b": 2}, {"d": 4, "e": 5, "f": 6}):
            for options in ([], ["--stopped"], ["--stopped", "--accept-loss"]):
                self.assertIn(NEEDS_A_RUN, self.deploy(*options, status=1))
        self.hosts = first
        for keys in ({"standbys": 0}, {"hosts": ["a", "b"]}):
            self.lines["steady"] = {"port": 1} | keys
            self.assertIn(NEEDS_A_RUN, self.deploy("--stopped", "--accept-loss", status=1))
        self.assertEqual(len(self.revisions()), 1)
        self.start_hosts()
        self.assert_runs_with(4711)

    def test_a_host_that_died_in_a_power_cut_is_replaced_at_another_address(self):
        self.cut_the_power()
        shutil.rmtree(self.folder / "data" / "a")
        self.hosts["a"] = 9
        self.deploy("--stopped")
        self.assertFalse(self.boot())
        self.resume()
        self.assert_runs_with(4711)
        self.replace("a", {"d": 4})
        self.start_host("d")
        self.assert_runs_with(4711)

    def test_a_host_is_added_while_stopped_and_another_removed_with_no_force(self):
        self.cut_the_power()
        self.hosts["d"] = 4
        self.deploy("--stopped")
        self.assertIn(NEEDS_A_RUN, self.deploy("--stopped", "--rollback", status=1))
        self.assertFalse(self.boot())
        self.resume()
        self.assert_runs_with(4711)
        self.drain("c")
        self.run_vplc("stop", self.plant, "steady")
        del self.hosts["c"]
        self.deploy_once_it_may()
        self.run_vplc("start", self.plant, "steady")
        self.assert_runs_with(4711)

    def test_a_write_outlives_a_removal_and_then_the_loss_of_a_disk(self):
        old = shutil.copytree(self.folder / "data" / "b", self.folder / "old")
        self.write(4712)
        self.replace("a", {"d": 4})
        self.cut_the_power()
        shutil.copy(old / "retained.log", self.folder / "data" / "b")
        self.assertFalse(self.boot())
        self.wait_for_state("lost")
        # If c has had time for a receipt, it knows that b, one of two members, has gone back.
        plain = self.run_vplc("resume", self.plant, "steady", statuses=(0, 1))
        if plain.returncode != 0:
            self.assertIn("may have had confirmed writes on b,", plain.stderr)
            self.run_vplc("resume", self.plant, "steady", "--force")
        self.run_vplc("start", self.plant, "steady")
        self.assert_runs_with(4712)

    def test_a_mark_of_release_0_5_0_makes_an_older_state_wait_for_a_resume(self):
        self.stop_hosts()
        self.interrupt(self.field)
        self.heading += "# An edit\n"
        self.deploy("--stopped")
        self.forget_signatures()
        file = self.folder / "revisions" / "2.json"
        marks = {"removals": {"steady": {"revision": 2, "hosts": 1, "stayed": ["a", "b"]}}}
        file.write_text(json.dumps(revision_file.decode(file.read_bytes()) | marks | {"format": 4}))
        self.assertFalse(self.boot())
        self.resume()
        self.assert_runs_with(4711)
        self.stop_hosts()
        self.start_hosts()
        self.assert_runs_with(4711)


class TwoHostsTest(HostsCase):
    def lay_out(self):
        del self.hosts["c"]

    def test_one_is_removed_only_once_it_is_down(self):
        refused = self.run_vplc("drain", self.plant, "b", statuses=(1,))
        self.assertIn("would have no standby", refused.stdout + refused.stderr)
        self.hosts = {"a": 1, "c": 3}
        self.assertIn("Empty it first", self.deploy(status=1))

    def test_an_undone_replacement_costs_no_start(self):
        self.replace("b", {"c": 3})
        for self.hosts in ({"a": 1, "b": 2}, {"a": 1, "c": 3}, {"a": 1, "b": 2}):
            self.deploy_once_it_may()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4712", statuses=(3,))
        self.stop_hosts()
        self.start_hosts()
        self.assert_runs_with(4712)

    def test_a_host_that_returns_and_a_disk_that_is_put_back_start_no_old_run(self):
        self.stop_hosts()
        old = shutil.copytree(self.folder / "data", self.folder / "old")
        self.start_hosts()
        self.wait_until_whole()
        self.replace("b", {"c": 3})
        self.hosts = {"a": 1, "b": 2}
        self.deploy_once_it_may()
        self.cut_the_power()
        for host in self.hosts:
            shutil.copy(old / host / "retained.log", self.folder / "data" / host)
        self.assertFalse(self.boot())

    def assert_write_outlives_the_last_disk(self, spoil):
        """The successor of b has had no copy when the log of a is spoilt, so only b has 4712."""
        log = self.folder / "data" / "a" / "retained.log"
        old = log.read_bytes()
        write = ("write", self.plant, "steady", "Setpoint", "4712")
        self.wait_for(lambda: self.run_vplc(*write, statuses=(0, 3)).returncode == 0, "both disks")
        self.replace("b", {"c": 3})
        self.cut_the_power()
        spoil(log, old)
        self.assertFalse(self.boot())
        self.wait_for_state("lost")
        refused = self.run_vplc("resume", self.plant, "steady", statuses=(1,))
        self.assertIn("--force", refused.stderr)
        self.interrupt(self.servers["a"])
        shutil.copy(self.folder / "data" / "b" / "retained.log", log)
        self.start_host("a")
        self.wait_for_hosts()
        self.resume("--force")
        self.assert_runs_with(4712)

    def test_a_resume_asks_for_the_removed_log_if_the_last_is_lost(self):
        self.assert_write_outlives_the_last_disk(lambda log, old: log.unlink())

    def test_a_resume_asks_for_the_removed_log_if_the_last_is_cut(self):
        self.assert_write_outlives_the_last_disk(lambda log, old: os.truncate(log, len(old) + 5))

    def test_a_resume_asks_for_the_removed_log_if_the_last_is_put_back(self):
        self.assert_write_outlives_the_last_disk(lambda log, old: log.write_bytes(old))

    def test_a_resume_asks_for_the_removed_log_though_the_period_changed_too(self):
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"]["period"] = "60ms"
        self.assert_write_outlives_the_last_disk(lambda log, old: log.write_bytes(old))

    def test_a_plant_that_is_rebuilt_after_a_replacement_starts_by_itself(self):
        self.replace("b", {"c": 3})
        self.start_host("c")
        self.wait_for_state("protected")
        backup = self.folder / "new" / "site"
        self.run_vplc("backup", self.plant, "--all", backup)
        self.cut_the_power()
        shutil.copytree(self.folder / "keys", backup / "keys")
        self.plant = backup / "plant.toml"
        self.plant.write_text(self.plant.read_text().replace(":4100", ":4150"))
        self.assertIn("address of a", self.run_vplc("deploy", self.plant, "--stopped").stdout)
        for host in ("a", "c"):
            self.run_vplc("format", self.plant, host)
        self.assertTrue(self.boot())


class RelocationTest(HostsCase):
    def lay_out(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b"]
        self.stay_at_level_0_7()

    def relocate(self, keys, *options):
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"] = {"port": 1} | keys
        self.assertRegex(self.deploy_once_it_may(*options), "~ controller steady: its .*hosts")
        self.resume()
        self.wait_for_couplers("steady")

    def test_a_controller_moves_to_other_hosts_with_its_backup(self):
        backup = self.folder / "values.st"
        self.lines["steady"]["hosts"] = ["c", "d"]
        self.assertIn("steady is running. Stop it first", self.deploy(status=1))
        self.run_vplc("stop", self.plant, "steady")
        self.run_vplc("backup", self.plant, "steady", backup)
        self.assertIn("! controller steady loses a host", self.deploy(status=1))
        self.relocate({"hosts": ["c", "d"]}, "--accept-loss")
        self.run_vplc("restore", self.plant, "steady", backup)
        self.assert_runs_with(4711)
        self.assertCountEqual(self.hosts_of_copies("steady"), "cd")

    def test_a_host_that_gets_its_seat_back_brings_back_no_old_run(self):
        self.cut_the_power()
        self.assertFalse(self.boot())
        self.resume()  # So the run that stays on a has a higher epoch than a first run.
        self.assert_runs_with(4711)
        self.relocate({"hosts": ["c", "d"]}, "--accept-loss")
        self.wait_until_whole()
        self.write(222)
        self.lines["steady"]["hosts"] = ["c", "a"]
        self.replace("d", {})
        self.assert_runs_with(222)
        self.assertCountEqual(self.hosts_of_copies("steady"), "ac")

    def fork(self):
        """The values go on from b's old disk, and a is left with a run of a higher epoch."""
        self.relocate({"hosts": ["a"], "standbys": 0}, "--accept-loss")
        self.cut_the_power()
        self.assertFalse(self.boot())
        self.resume()
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"] = {"port": 1, "hosts": ["b", "c"]}
        self.deploy_once_it_may("--accept-loss")
        self.cut_the_power()  # So the couplers forget that epoch.
        self.assertFalse(self.boot())
        self.resume()
        self.wait_until_whole()
        self.write(222)

    def test_a_run_that_was_given_up_does_not_return_with_a_relocation(self):
        self.fork()
        self.relocate({"hosts": ["a", "b", "c"]})
        self.assert_runs_with(222)

    def test_a_run_that_was_given_up_does_not_return_with_a_replacement(self):
        self.fork()
        self.lines["steady"]["hosts"] = ["b", "a"]
        self.replace("c", {})
        self.assert_runs_with(222)

    def test_the_host_of_an_only_seat_is_removed_after_a_relocation(self):
        self.relocate({"standbys": 0}, "--accept-loss")
        number = self.hosts.pop("a")
        self.assertIn("steady would lose all of its hosts. First relocate", self.deploy(status=1))
        self.hosts["a"] = number
        self.relocate({"standbys": 0, "hosts": ["c"]}, "--accept-loss")
        self.replace("a", {})

    def test_a_controller_changes_one_host_and_then_its_number_of_standbys(self):
        self.relocate({"hosts": ["a", "c"]}, "--accept-loss")
        self.assertCountEqual(self.hosts_of_copies("steady"), "ac")
        self.relocate({"standbys": 0}, "--accept-loss")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)
        self.write(4712)
        self.relocate({})
        self.assert_runs_with(4712)


class EtcdTest(WithEtcd, HostsCase):
    def lay_out(self):
        self.heading += self.place_etcd()
        (self.etcd,) = self.start_etcd()

    def test_a_removed_host_that_knows_nothing_of_it_holds_up_no_boot(self):
        old_plant = shutil.copy(self.plant, self.folder / "old.toml")
        self.replace("c", {"d": 4})
        self.start_host("d")
        self.wait_until_whole()
        self.stop_hosts()
        self.etcd.kill()
        self.etcd.wait()
        log = self.folder / "errors.log"
        starts = log.read_text().count("event=started")
        removed = self.start("host", old_plant, "c")
        self.wait_for(lambda: log.read_text().count("event=started") > starts, "its start")
        self.start_hosts()
        self.assert_runs_with(4711)
        self.assertIsNone(removed.poll())
