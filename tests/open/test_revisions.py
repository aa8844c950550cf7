"""Open bugs of deploys and revisions."""

import shutil
import subprocess

from deploy import test_behind, test_lost_lines
from known_bug import known_bug
from starts import test_slow_clock


class FolderTest(test_lost_lines.VersionCase):
    def test_a_faster_controller_gets_a_thread_of_its_own(self):
        self.lines["steady"]["period"] = "2s"
        self.deploy("--stopped")
        self.lines["fast"] = {"port": 2, "period": "40ms"}
        self.deploy("--stopped")
        classes = [self.revisions()[-1]["placements"][name]["period_class"] for name in self.lines]
        with known_bug("added-controller-shares-a-slow-lane", "0 not greater than 0"):
            self.assertGreater(*classes)


class WrongCalendarTest(test_lost_lines.VersionCase, test_behind.AlarmEtcdCase):
    """d is away while the plant is rebuilt with no copy of a revision."""

    YEARS_AHEAD = 1

    def lay_out(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b", "c"]

    def deploy_from_the_future(self):
        library = self.folder / "ahead.so"
        subprocess.run(["cc", "-shared", "-fPIC", f"-DBEHIND={-self.YEARS_AHEAD * 365 * 86400}",
                        "-o", library, "-xc", "-"],
                       input=test_slow_clock.LIBRARY, text=True, check=True)
        self.describe()
        self.run_vplc("deploy", self.plant, wrapper=("env", f"LD_PRELOAD={library}"))

    def test_no_backup_goes_by_an_old_line_that_is_dated_ahead(self):
        self.lines["lone"] = {"port": 2, "standbys": 0, "hosts": ["d"]}
        self.edit(2)
        self.deploy_from_the_future()
        self.stop_plant()
        self.kill_etcd()
        shutil.rmtree(self.folder / "etcd0")
        self.start_etcd()
        for host in "abc":
            shutil.rmtree(self.folder / "data" / host)
            self.run_vplc("format", self.plant, host)
        self.lines["lone"]["hosts"] = ["a"]
        self.edit(9)
        self.deploy_with_no_copy()
        self.start("field", self.plant, "field")
        for host in "abc":
            self.start("host", self.plant, host)
        self.assert_runs(9)
        self.start("host", self.plant, "d")
        self.wait_for_alarm("d", "does not follow")
        self.try_vplc("backup", self.plant, "--all", self.folder / "saved")
        saved = (self.folder / "saved/counter.st").read_text()
        with known_bug("old-line-that-is-dated-ahead-wins", "Version := 2"):
            self.assertIn("Version := 9", saved)
