"""A controller's removal is not in effect while its hosts are silent."""

import signal

from deploy.test_behind import AlarmCase


class RemovalTest(AlarmCase):
    def setUp(self):
        super().setUp()
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = list("abc")
        self.lines["gone"] = {"port": 2, "hosts": ["d"], "standbys": 0}
        self.describe()
        self.run_vplc("check", self.plant)
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_state("protected", ["steady"])
        self.wait_for(lambda: self.status()["controllers"]["gone"]["primary"], "its start")
        self.deploy()

    def test_its_host_is_removed_with_it(self):
        self.signal_host("d", signal.SIGSTOP)
        del self.lines["gone"], self.hosts["d"]
        self.assertIn("gone: d did not answer", self.deploy(status=3))
        self.kill("d")

    def test_a_repeat_does_not_confirm_it(self):
        self.run_vplc("stop", self.plant, "gone")
        del self.lines["gone"]
        self.deploy()
        self.signal_host("d", signal.SIGSTOP)
        self.assertIn("gone: d did not answer", self.deploy(status=3))
        self.kill("d")
        self.assertIn("is in effect", self.deploy())
        (self.folder / "revisions/1.json").write_text("damaged")
        self.assertIn("removals of controllers are not confirmed", self.deploy())
