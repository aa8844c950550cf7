"""A hold outlives the revisions, and no deploy starts a machine that is lost."""

import http.client
import json
import resource
import time

import revision_file
from plant_case import own_network
from reshape.test_moves import MovesCase


class HoldTest(MovesCase):
    def lose_it(self):
        self.cut_the_power()
        self.assertFalse(self.boot())
        self.wait_for_state("lost")

    def hold(self):
        stop = ("stop", self.plant, "steady")
        self.wait_for(lambda: "Held" in self.run_vplc(*stop, statuses=(0, 1)).stdout, "the hold")

    def assert_resumes_stopped(self):
        self.wait_for_state("lost")
        self.assertIn("Restored cycle", self.run_vplc("resume", self.plant, "steady").stdout)
        self.assertEqual(self.read("steady", "Run"), 0)

    def test_it_holds_once_the_revisions_are_numbered_afresh(self):
        for _ in range(2):
            self.heading += "# An edit\n"
            self.deploy()
        self.write(1)
        self.cut_the_power()
        self.lose_revisions()
        self.assertFalse(self.boot())
        self.hold()
        self.assert_resumes_stopped()

    def test_one_that_is_recorded_keeps_the_release_of_the_programs(self):
        self.stop_hosts()
        self.forget_signatures()
        file = self.folder / "revisions" / f"{len(self.revisions())}.json"
        file.write_text(json.dumps(revision_file.decode(file.read_bytes()) | {"release": 4}))
        self.assertIn("older than 0.5.0", self.run_vplc("check", self.plant).stdout)
        done = self.run_vplc("stop", self.plant, "steady", statuses=(1,))
        self.assertIn("is to begin stopped", done.stderr)
        self.assertIn("older than 0.5.0", self.run_vplc("check", self.plant).stdout)

    def test_it_is_one_event(self):
        self.lose_it()
        self.assertIn("Held", self.run_vplc("stop", self.plant, "steady").stdout)
        self.assertEqual(self.run_vplc("events", self.plant).stdout.count("has a hold here"), 1)

    def test_no_force_is_lost_without_a_word_and_a_stop(self):
        self.run_vplc("force", self.plant, "steady", "Setpoint", "8")
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"]["seed"] = 2
        self.assertIn("which its forces would not outlive", self.deploy(status=1))
        del self.lines["steady"]["seed"]
        self.describe()
        self.run_vplc("start", self.plant, "steady")
        self.lose_it()
        resumed = self.run_vplc("resume", self.plant, "steady")
        self.assertIn("Forces that are GONE: 1", resumed.stdout)
        self.assert_stopped()

    def test_it_outlives_the_revisions_and_counts_once(self):
        self.lose_it()
        self.hold()
        self.stop_hosts()
        self.lose_revisions()
        self.start_hosts()
        self.assert_resumes_stopped()
        self.run_vplc("start", self.plant, "steady")
        self.wait_for_state("protected", ["steady"])
        self.lose_it()
        self.run_vplc("resume", self.plant, "steady")
        self.wait_for_couplers("steady")

    def test_a_restart_that_is_deployed_after_a_power_cut_waits_for_a_resume(self):
        self.cut_the_power()
        text = self.plant.read_text().replace("model =", 'after_power_loss = "restart"\nmodel =')
        self.rewrite_plant(text)
        self.run_vplc("deploy", self.plant, "--stopped")
        self.boot()
        time.sleep(2)
        self.assertIsNone(self.status()["controllers"]["steady"]["primary"])
        self.wait_for_state("lost")

    def test_it_needs_no_revision_and_waits_for_no_disk_that_it_can_do_without(self):
        self.lose_it()
        resource.prlimit(self.servers["a"].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        self.assertIn("Held.", self.run_vplc("stop", self.plant, "other").stdout)
        self.assertEqual(len(self.revisions()), 1)

    def test_with_most_hosts_off_it_is_answered_after_one_revision(self):
        self.cut_the_power()
        self.start_host("c")
        self.wait_for(lambda: self.status()["hosts"]["c"]["up"], "c")
        token = (self.folder / "keys/operate.token").read_text().strip()
        host = http.client.HTTPConnection(f"{own_network(self.folder)}3:4100", timeout=100)
        self.addCleanup(host.close)
        host.request("POST", "/v1/controllers/other/stop", "", {"Authorization": f"Bearer {token}"})
        self.assertIn("too few of its hosts", json.load(host.getresponse())["message"])
        self.assertEqual(len(self.revisions()), 2)
