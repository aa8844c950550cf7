"""A plant that was changed while it was stopped, and an etcd that is late or begun afresh."""

import shutil

from deploy.test_behind import AlarmEtcdCase


class LateEtcdTest(AlarmEtcdCase):
    def lay_out(self):
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b"]

    def test_hosts_that_run_at_their_old_ports_can_be_seen_and_stopped(self):
        self.stop_hosts()
        self.rewrite_plant(self.plant.read_text().replace(":4100", ":4150"))
        self.run_vplc("deploy", self.plant, "--stopped")
        self.kill_etcd()
        self.forget_the_deploy()
        self.start_hosts()
        log = self.folder / "errors.log"
        self.wait_for(lambda: log.read_text().count("event=started") == 8, "their start")
        self.start_etcd()
        for host in self.hosts:
            self.wait_for_alarm(host, "revision 2 needs it to restart")
        self.wait_for_state("protected")
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")

    def test_no_number_of_deploys_to_a_new_etcd_leaves_values_behind_unasked(self):
        self.deploy_to_a_new_etcd()

    def test_nor_do_deploys_that_delete_the_older_revisions(self):
        self.deploy_to_a_new_etcd("--keep-revisions", "2")

    def test_hosts_follow_their_own_archive_past_deleted_revisions(self):
        self.interrupt(self.servers.pop("d"))
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.lines["steady"]["hosts"] = ["a", "c"]
        self.deploy("--accept-loss")
        self.stop_hosts()
        for step in range(3):
            self.heading += f"# Edit {step}\n"
            self.deploy("--stopped", "--keep-revisions", "2")
        self.start_hosts()
        log = self.folder / "errors.log"
        self.wait_for(lambda: log.read_text().count("event=revision number=6") >= 4, "all hosts")

    def deploy_to_a_new_etcd(self, *options):
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        self.stop_hosts()
        self.kill_etcd()
        shutil.rmtree(self.folder / "etcd0")
        self.start_etcd()
        self.lines["steady"]["hosts"] = ["c", "d"]
        for step in range(3):
            self.heading += f"# Edit {step}\n"
            self.deploy_with_no_copy(*options)
        self.start_hosts()
        for host in self.hosts:
            self.wait_for_alarm(host, "does not follow from those that it ran")
        self.assertIn(self.primary_of("steady"), "ab")

    def test_a_field_follows_revisions_that_are_numbered_afresh(self):
        for step in (2, 3):
            self.heading += f"# Edit {step}\n"
            self.deploy()
        log = self.folder / "errors.log"
        self.wait_for(lambda: "couplers of revision 3" in log.read_text(), "the field")
        self.stop_hosts()
        self.kill_etcd()
        shutil.rmtree(self.folder / "etcd0")
        self.start_etcd()
        self.deploy_with_no_copy()
        self.start_hosts()
        self.wait_until_whole()
        self.lines["added"] = {"port": 2}
        self.assertIn("Revision 2 is in effect", self.deploy())
        self.wait_for_state("protected")
        self.wait_for_couplers("added")
