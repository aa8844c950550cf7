"""Open bugs of deploys and revisions."""

import shutil
import time

from deploy import test_lost_lines
from known_bug import known_bug


class FolderTest(test_lost_lines.VersionCase):
    def assert_no_alarm_comes(self, host, words):
        self.wait_for_hosts()
        for _ in range(100):
            self.assertNotIn(words, self.alarms(host))
            time.sleep(0.2)

    def test_a_faster_controller_gets_a_thread_of_its_own(self):
        self.lines["steady"]["period"] = "2s"
        self.deploy("--stopped")
        self.lines["fast"] = {"port": 2, "period": "40ms"}
        self.deploy("--stopped")
        classes = [self.revisions()[-1]["placements"][name]["period_class"] for name in self.lines]
        with known_bug("added-controller-shares-a-slow-lane", "0 not greater than 0"):
            self.assertGreater(*classes)

    def test_an_old_data_folder_catches_up_after_lost_revisions(self):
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
        self.deploy("--stopped")
        old.rename(copies)
        self.start_hosts()
        self.wait_for_hosts()
        time.sleep(test_lost_lines.SECONDS_TO_FOLLOW)
        with known_bug("old-folder-refuses-a-new-line", "loses its seat on c"):
            self.assert_no_alarm_comes("a", "does not follow")
