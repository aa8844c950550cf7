"""No relocation, removal or loss of the revisions costs a write or a stop."""

import shutil
import signal

from reshape.test_replaced_hosts import HostsCase


class MovesCase(HostsCase):
    def lay_out(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b"]
        self.lines["other"] = {"port": 2}
        self.describe()
        self.run_vplc("check", self.plant)

    def assert_stopped(self):
        self.assertIn("operator", self.status_of("steady").get("halts", []))

    def lose_revisions(self):
        for folder in (self.folder / "revisions", *self.folder.glob("data/*/revisions")):
            shutil.rmtree(folder)
        self.deploy("--stopped")


class RelocationTest(MovesCase):
    def lay_out(self):
        super().lay_out()
        self.stay_at_level_0_7()

    def test_a_relocation_waits_for_a_former_host_that_is_silent(self):
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"]["hosts"] = ["c", "d"]
        self.deploy_once_it_may("--accept-loss")
        self.signal_host("a", signal.SIGKILL)
        self.wait_for_state("lost", ["steady"])
        refused = self.run_vplc("resume", self.plant, "steady", statuses=(1,))
        self.assertIn("on its former hosts a", refused.stderr)
        self.run_vplc("resume", self.plant, "steady", "--force")
        self.assert_stopped()


class MovesTest(MovesCase):
    def test_a_controller_that_returns_at_a_standstill_begins_stopped(self):
        self.stop_hosts()
        line = self.lines.pop("steady")
        self.deploy("--stopped")
        self.lines["steady"] = line
        said = self.deploy("--stopped")
        self.start_hosts()
        self.wait_for_hosts()
        self.wait_for_state("stopped", ["steady"])
        self.assertEqual(self.read("steady", "Run"), 0)
        self.assertIn("steady stays safe until `vplc start`", said)

    def test_the_disks_tell_of_a_removed_controller_once_the_revisions_are_lost(self):
        self.stop_hosts()
        line = self.lines.pop("steady")
        self.lose_revisions()
        self.start_hosts()
        self.wait_until_whole()
        self.lines["steady"] = line | {"hosts": ["c", "d"]}
        self.assertIn("! controller steady loses a host", self.deploy(status=1))
        self.lines["steady"] = line
        self.deploy()
        self.wait_for_state("stopped", ["steady"])
        self.assertEqual(self.read("steady", "Setpoint"), 4711)
