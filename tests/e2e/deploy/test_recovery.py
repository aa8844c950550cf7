"""After revisions are lost or put back, the plant goes on with the line that it had."""

import shutil
import subprocess
import time

from deploy import test_behind, test_lost_lines
from reshape.test_healing import HealingCase
from starts import test_slow_clock


class MovedTest(test_lost_lines.VersionCase):
    """`steady` was removed from a, added again on a and b, and has since gone on to c and d."""

    def setUp(self):
        super().setUp()
        self.archive, self.copy = self.folder / "revisions", self.folder / "copy"
        self.hosts["d"] = 4
        self.lines = {"steady": {"port": 1, "standbys": 0, "hosts": ["a"]}, "other": {"port": 2}}
        self.deploy("--stopped")
        self.boot()
        self.status_of("steady")
        self.run_vplc("stop", self.plant, "steady")
        del self.lines["steady"]
        self.deploy()
        shutil.copytree(self.archive, self.copy)
        self.lines["steady"] = {"port": 1, "standbys": 1, "hosts": ["a", "b"]}
        self.deploy()
        self.wait_for(lambda: self.try_vplc("resume", self.plant, "steady").returncode == 0, "it")
        self.run_vplc("start", self.plant, "steady")
        self.wait_for_couplers("steady")
        self.lines["steady"]["hosts"] = ["c", "d", "a", "b"]
        self.deploy()
        self.wait_for(lambda: set(self.hosts_of_copies("steady")) == {"c", "d"}, "the move")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "222")
        self.run_vplc("stop", self.plant, "steady")
        self.last = self.revisions()[-1]
        self.stop_plant()
        shutil.rmtree(self.archive)

    def boot(self):
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()

    def assert_recovers(self):
        number = self.last["number"]
        self.assertIn(f"This goes on from revision {number}", self.deploy("--stopped"))
        recovered = self.revisions()[-1]
        self.assertEqual(recovered["number"], number + 1)
        for key in ("placements", "moves", "left_in_epoch", "controllers"):
            self.assertEqual(recovered[key], self.last[key])
        self.assertRegex(self.run_vplc("revisions", self.plant).stdout, f"\n{number + 1} ")
        self.boot()
        self.wait_for_state("stopped", ["steady"])
        self.assertEqual(self.read("steady", "Setpoint"), 222)

    def test_revisions_that_were_put_back_cost_no_write_or_stop(self):
        self.copy.rename(self.archive)
        self.assert_recovers()

    def test_hosts_refuse_a_deploy_that_knew_nothing_of_it_and_name_the_way_that_works(self):
        self.deploy_with_no_copy()
        self.boot()
        for host in self.hosts:
            self.wait_for_alarm(host, "deploy with --stopped on this host's machine")
        self.wait_for_state("stopped", ["steady"])
        self.stop_plant()
        shutil.rmtree(self.archive)
        self.assert_recovers()


class RemovedTest(test_lost_lines.VersionCase):
    """`lone` has stored a write and a stop, and the description has lost it."""

    def run_lone(self):
        self.lines["lone"] = {"port": 2, "standbys": 0}
        self.describe()
        self.run_vplc("check", self.plant)
        self.boot()
        home = self.primary_of("lone")
        self.run_vplc("write", self.plant, "lone", "Setpoint", "222")
        self.run_vplc("stop", self.plant, "lone")
        self.stop_plant()
        # It takes that host, so that a placement from the description would give `lone` another.
        self.lines["next"] = {"port": 3, "standbys": 0, "hosts": [home]}
        self.lone = self.lines.pop("lone")

    def boot(self):
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()
        self.status_of("steady")

    def assert_comes_back(self):
        self.lines["lone"] = self.lone
        self.deploy("--stopped")
        self.boot()
        self.wait_for_state("stopped", ["lone"])
        self.assertEqual(self.read("lone", "Setpoint"), 222)

    def test_the_revisions_were_lost_since(self):
        self.run_lone()
        self.deploy("--stopped")
        self.boot()
        self.stop_plant()
        shutil.rmtree(self.folder / "revisions")
        self.deploy("--stopped")
        self.assert_comes_back()

    def test_it_was_deleted_from_the_file_before_the_first_deploy(self):
        self.lines["steady"]["hosts"] = list(self.hosts)
        self.run_lone()
        self.describe()
        self.run_vplc("check", self.plant)
        self.boot()
        self.deploy()
        self.stop_plant()
        self.assert_comes_back()


class ConsentTest(test_lost_lines.VersionCase):
    def test_consent_to_one_loss_does_not_end_the_hosts_check_of_their_seats(self):
        self.lines["steady"] |= {"standbys": 0, "hosts": ["a"]}
        self.describe()
        self.start_hosts()
        self.status_of("steady")
        self.stop_hosts()
        self.lines["steady"]["hosts"] = ["b"]
        self.deploy_with_no_copy("--accept-loss")
        self.start_hosts()
        self.wait_for(lambda: all(each.poll() == 2 for each in self.servers.values()), "refusals")
        self.assertIn("loses its seat on a", self.last_words())

    def test_a_restart_that_is_deployed_after_the_revisions_are_lost_waits_for_a_resume(self):
        self.start_apart()
        for version in range(2, 5):
            self.edit(version)
            self.deploy()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "1")
        for host in self.hosts:
            self.servers[host].kill()
        self.interrupt(self.field)
        shutil.rmtree(self.folder / "revisions")
        self.deploy_with_no_copy()
        text = self.plant.read_text().replace("model =", 'after_power_loss = "restart"\nmodel =')
        self.rewrite_plant(text)
        self.run_vplc("deploy", self.plant, "--stopped")
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()
        self.wait_for_state("lost")
        time.sleep(test_lost_lines.SECONDS_TO_FOLLOW)
        self.assertIsNone(self.status()["controllers"]["steady"]["primary"])


class GapTest(test_lost_lines.VersionCase):
    def test_a_rollback_does_not_go_to_a_stop_that_has_a_lost_revisions_number(self):
        self.edit(1)
        self.start_apart()
        self.wait_until_whole()
        for version in range(2, 5):
            self.edit(version)
            self.deploy()
        self.stop_plant()
        for number in (3, 4):
            (self.folder / f"revisions/{number}.json").unlink()
        self.assertIn("is to begin stopped", self.try_vplc("stop", self.plant, "steady").stderr)
        self.assertIn("This goes on from revision 4", self.deploy("--stopped"))
        self.assertIn("needs revision 3", self.deploy("--stopped", "--rollback", status=1))


class OldFolderTest(test_lost_lines.VersionCase):
    def lose_revisions(self):
        """Returns a's folder of revisions, and a copy of it from before the last deploy."""
        self.deploy("--stopped")
        self.start_apart()
        self.wait_until_whole()
        copies = self.folder / "data/a/revisions"
        old = shutil.copytree(copies, self.folder / "old")
        self.drain("c")
        self.hosts["d"] = self.hosts.pop("c") + 1
        self.deploy()
        self.kill("c")
        del self.servers["c"]
        self.servers["d"] = self.start("host", self.plant, "d")
        self.wait_until_whole()
        self.stop_hosts()
        for folder in (copies, self.folder / "revisions"):
            shutil.rmtree(folder)
        return copies, old

    def test_it_needs_no_consent_if_the_deploy_has_found_a_copy(self):
        copies, old = self.lose_revisions()
        self.deploy("--stopped")
        old.rename(copies)
        self.start_hosts()
        self.wait_for_hosts()
        self.wait_for((copies / f"{self.revisions()[-1]['number']}.json").exists, "a to catch up")
        self.wait_for(lambda: not any(map(self.alarms, self.hosts)), "no alarm")

    def test_an_old_data_folder_catches_up_after_lost_revisions(self):
        copies, old = self.lose_revisions()
        self.deploy_with_no_copy()
        old.rename(copies)
        for name in "bd":  # They check the new line against a later revision than a has.
            self.start("host", self.plant, name, "--accept-loss")
        self.start("host", self.plant, "a")
        self.wait_for_hosts()
        self.wait_for((self.folder / "data/a/revisions-left").exists, "a to leave its line")
        self.wait_for(lambda: "does not follow" not in self.alarms("a"), "its alarm to end")


class OldLineTest(test_lost_lines.VersionCase, test_behind.AlarmEtcdCase):
    """d was away while the plant was rebuilt with no copy, and has the highest number."""

    def lay_out(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b", "c"]

    def deploy_old_line(self):
        for version in range(2, 5):
            self.edit(version)
            self.deploy()

    def test_it_starts_nothing_and_no_command_goes_by_it(self):
        self.lines["lone"] = {"port": 2, "standbys": 0, "hosts": ["d"]}
        self.deploy_old_line()
        self.status_of("lone")
        self.stop_plant()
        self.kill_etcd()
        shutil.rmtree(self.folder / "etcd0")
        self.start_etcd()
        for host in "abc":
            shutil.rmtree(self.folder / "data" / host)
            self.run_vplc("format", self.plant, host)
        self.lines["lone"]["hosts"] = ["a"]
        self.lines["added"] = {"port": 3, "hosts": ["a", "b", "c"]}
        self.edit(9)
        self.assertIn("Revision 1 ", self.deploy_with_no_copy())
        self.start("field", self.plant, "field")
        for host in "abc":
            self.start("host", self.plant, host)
        self.assert_runs(9, "added")
        self.start("host", self.plant, "d")
        self.wait_for_alarm("d", "it lacks revision 1")
        self.assertEqual(self.primary_of("lone"), "a")
        log = (self.folder / "errors.log").read_text()
        self.assertEqual(log.count('host="d" event=run_began controller="lone"'), 1)
        saved = self.folder / "saved"
        self.assertIn("3 of 3", self.run_vplc("backup", self.plant, "--all", saved).stdout)
        self.assertIn("Version := 9", (saved / "counter.st").read_text())


class WrongCalendarTest(OldLineTest):
    """Its revision is also dated a year ahead."""

    def deploy_old_line(self):
        library = self.folder / "ahead.so"
        subprocess.run(["cc", "-shared", "-fPIC", f"-DBEHIND={-365 * 86400}", "-o", library, "-xc",
                        "-"], input=test_slow_clock.LIBRARY, text=True, check=True)
        self.edit(2)
        self.describe()
        self.run_vplc("deploy", self.plant, wrapper=("env", f"LD_PRELOAD={library}"))


class HealedTest(HealingCase):
    """The host of the primary has died, and `newcomer` stands in."""

    def setUp(self):
        super().setUp()
        self.use_hosts("abcdefgh")
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        first = set(self.revisions()[-1]["placements"]["steady"]["seats"])
        self.dead = self.kill_primary()
        self.wait_for(lambda: self.seats() - first, "a newcomer")
        (self.newcomer,) = self.seats() - first
        for name, server in self.servers.items():
            if name != self.dead:
                self.interrupt(server)
        self.interrupt(self.field)

    def test_a_stopped_deploy_takes_no_seat_from_a_stand_in(self):
        number = self.hosts.pop(self.newcomer)
        self.assertIn(f"loses its seat on {self.newcomer}", self.deploy("--stopped", status=1))
        self.hosts[self.newcomer] = number
        self.lines = {"other": {"port": 2}}
        self.deploy("--stopped")
        self.assertIn(self.newcomer, self.revisions()[-1]["placements"]["steady"]["seats"])

    def test_a_controller_that_was_removed_at_a_desk_returns_with_its_stand_in(self):
        line, self.lines = self.lines["steady"], {"other": {"port": 2}}
        test_behind.AlarmCase.deploy_with_no_copy(self)
        self.start_apart()
        self.lines["steady"] = line
        self.deploy()
        self.assertIn(self.newcomer, self.revisions()[-1]["placements"]["steady"]["seats"])
