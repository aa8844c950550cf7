"""Open bugs of deploys and revisions."""

from deploy import test_lost_lines
from known_bug import known_bug


class FolderTest(test_lost_lines.VersionCase):
    def test_a_faster_controller_gets_a_thread_of_its_own(self):
        self.lines["steady"]["period"] = "2s"
        self.deploy("--stopped")
        self.lines["fast"] = {"port": 2, "period": "40ms"}
        self.deploy("--stopped")
        classes = [self.revisions()[-1]["placements"][name]["period_class"] for name in self.lines]
        with known_bug("added-controller-shares-a-slow-lane", "0 not greater than 0"):
            self.assertGreater(*classes)
