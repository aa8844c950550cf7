"""A deploy that has waited for a move looks again before it records its change."""

import signal
import subprocess

from plant_case import PATIENCE_SECONDS, VPLC
from reshape.test_healing import HealingCase


class SlowDeployTest(HealingCase):
    def setUp(self):
        super().setUp()
        self.lines["slow"] = {"port": 2, "period": "500ms", "standbys": 0, "hosts": ["a"]}
        self.lines["steady"]["hosts"] = ["c", "d", "e", "f"]
        self.use_hosts("abcdef")
        self.deploy("--stopped")
        self.start("field", self.plant, "field")
        self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.wait_for_hosts()
        self.wait_for_state("protected", ["steady"])
        self.status_of("slow")
        self.lines["slow"]["hosts"] = ["b"]

    def deploy_around(self, action):
        """The command stands still from its first step of the move until `action` is over."""
        self.describe()
        deploy = subprocess.Popen([VPLC, "deploy", self.plant], stdout=subprocess.DEVNULL,
                                  stderr=subprocess.PIPE, text=True)
        self.addCleanup(deploy.communicate)
        self.addCleanup(deploy.kill)
        self.wait_for((self.folder / "revisions/2.json").exists, "the first step")
        deploy.send_signal(signal.SIGSTOP)
        action()
        deploy.send_signal(signal.SIGCONT)
        return deploy.communicate(timeout=PATIENCE_SECONDS)[1]

    def test_it_removes_no_controller_that_was_started_meanwhile(self):
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped", ["steady"])
        del self.lines["steady"]
        said = self.deploy_around(lambda: self.run_vplc("start", self.plant, "steady"))
        self.assertIn("steady is running. Stop it first", said)
        self.assertIn("steady", self.revisions()[-1]["controllers"])

    def test_it_does_not_undo_the_healing_of_another(self):
        self.lines["steady"]["hosts"] = ["d", "c", "e", "f"]

        def heal():
            self.kill("f")
            self.wait_for(lambda: "f" not in (self.seats() or {"f"}), "f to lose its seat")

        self.assertIn("so the revision was not recorded", self.deploy_around(heal))

    def test_a_new_restart_counts_only_for_states_that_have_run_its_revision(self):
        text = self.plant.read_text().replace("model =", 'after_power_loss = "restart"\nmodel =')
        self.rewrite_plant(text)
        self.run_vplc("deploy", self.plant)
        self.assertEqual(self.revisions()[-1]["moves"]["steady"], {"restarts_since": 2})
