"""What writes and stops are worth while hosts are down, if a disk is then put back."""

from reshape.test_replaced_hosts import HostsCase


class OneDiskTest(HostsCase):
    def leave_alone(self):
        """Returns once c has run by itself for a second, and its disk has all of that."""
        self.kill("a")
        self.wait_for(lambda: self.status_of("steady")["standbys"] in (["b"], ["c"]), "two copies")
        self.kill("b")
        self.wait_for_state("degraded", ["steady"])
        self.run_vplc("start", self.plant, "steady")
        alone = self.status_of("steady")
        until = alone["cycle"] + 1000 // alone["period_ms"]
        self.wait_for(lambda: self.status_of("steady")["cycle"] > until, "a second of scans")
        self.run_vplc("start", self.plant, "steady")

    def resume_after_a_power_cut(self, *options, meanwhile=lambda: None):
        self.cut_the_power()
        meanwhile()
        self.boot()
        self.wait_for_state("lost")
        return self.run_vplc("resume", self.plant, "steady", *options).stdout

    def test_a_stop_outlives_the_only_disk_that_had_it(self):
        self.leave_alone()
        log = self.folder / "data/c/retained.log"
        old = log.read_bytes()
        self.run_vplc("stop", self.plant, "steady", statuses=(3,))
        said = self.resume_after_a_power_cut(meanwhile=lambda: log.write_bytes(old))
        self.assertIn("STOPPED, since one disk may have been its last", said)
        self.assertIn("operator", self.status_of("steady")["halts"])

    def test_an_operator_who_knows_of_no_stop_resumes_and_starts_at_once(self):
        self.leave_alone()
        self.assertNotIn("STOPPED", self.resume_after_a_power_cut("--start"))
        self.assert_runs_with(4711)

    def test_force_resumes_all_that_a_missing_host_holds_up_after_a_clean_stop(self):
        self.stop_hosts()
        self.interrupt(self.field)
        self.field = self.start("field", self.plant, "field")
        for host in "ab":
            self.start_host(host)
        self.wait_for_state("starting")
        self.assertIn("1 of 1", self.run_vplc("resume", self.plant, "--lost", "--force").stdout)
        self.wait_for_state("stopped")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)

    def test_a_write_beside_a_dead_host_says_that_it_has_no_receipt(self):
        self.kill("a")
        self.wait_for(lambda: self.status_of("steady")["standbys"] in (["b"], ["c"]), "two copies")
        write = ("write", self.plant, "steady", "Setpoint", "5")
        self.assertIn("No third host", self.run_vplc(*write).stderr)
        self.start_host("a")
        self.wait_for(lambda: not self.run_vplc(*write).stderr, "a write with a receipt")
