"""A field takes no revision that the hosts of a running controller refuse."""

import shutil

from deploy.test_behind import AlarmCase


class RefusalCase(AlarmCase):
    def run_despite_a_rebuild(self):
        """Returns the folder whose revisions the processes read."""
        self.lines["steady"]["watchdog"] = "20s"  # So it is being driven during a stall too.
        self.deploy("--stopped")
        revisions = self.folder / "revisions"
        apart = shutil.copytree(revisions, self.folder / "apart")
        self.lines["steady"]["port"] = 2
        self.deploy("--stopped")
        self.field = self.start("field", self.plant, "field", "--revisions", apart)
        self.start_hosts("--revisions", apart)
        self.wait_until_whole()
        self.wait_for_couplers("steady")

        shutil.copytree(revisions, apart, dirs_exist_ok=True,
                        ignore=shutil.ignore_patterns("*.json", "1.*", "code"))
        (apart / "2.json").hardlink_to(revisions / "2.json")
        self.wait_for(lambda: any("which is running" in self.alarms(host) for host in self.hosts),
                      "the refusal")
        return apart


class RefusedRevision(RefusalCase):
    def test_the_line_runs_on_until_it_is_stopped(self):
        self.run_despite_a_rebuild()
        log = (self.folder / "errors.log").read_text
        taken = "couplers of revision 2"
        self.wait_for(lambda: "its hosts still run" in log() or taken in log(), "the field")
        self.assertNotIn(taken, log())
        self.wait_for_couplers("steady")

        # The hosts may rebuild it before they have answered.
        self.run_vplc("stop", self.plant, "steady", statuses=(0, 1, 3))
        self.wait_for(lambda: taken in log(), "the new couplers")
