"""A refused file of a plant that was never deployed keeps only its own controller off."""

from deploy.test_behind import GOOD, AlarmCase


class RefusedFileTest(AlarmCase):
    def setUp(self):
        super().setUp()
        self.lines = {"other": {"port": 2}} | self.lines
        self.describe()
        self.rewrite_plant(self.plant.read_text().replace("counter.st", "other.st", 1))
        self.other = self.folder / "other.st"
        self.other.write_text(GOOD.replace("+ 1", "+ 2"))
        self.run_vplc("check", self.plant)

    def test_the_others_run_until_a_deploy_mends_it(self):
        self.other.write_text("No program")
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_state("protected", ["steady"])
        self.wait_for_state("refused", ["other"])
        self.wait_for_alarm("a", "other does not start")
        self.other.write_text(GOOD)
        self.run_vplc("deploy", self.plant)
        self.wait_for_state("protected")
        self.assert_steady_never_restarted()

    def test_a_host_that_restarts_on_a_half_finished_edit_serves_the_rest(self):
        self.start_apart()
        self.wait_until_whole()
        self.other.write_text("No program")
        self.kill("a")
        self.start("host", self.plant, "a")
        self.wait_for_alarm("a", "other does not start")
        self.wait_for_copy("steady", "a")
        self.other.write_text(GOOD)
        self.run_vplc("deploy", self.plant)
        self.wait_for_copy("other", "a")

    def test_a_host_that_can_run_nothing_exits_with_the_cause(self):
        for file in (self.other, self.folder / "counter.st"):
            file.write_text("No program")
        self.assertIn("other.st:1", self.run_vplc("host", self.plant, "a", statuses=(2,)).stderr)
