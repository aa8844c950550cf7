"""The boot of a plant some of whose hosts were replaced."""

import json

import test_deploy
from known_bug import known_bug
from plant_case import own_network
from test_last_disk import LastDiskCase

BEGINS_AFRESH = "'owner' != 'lost'"


class EtcdCase(LastDiskCase):
    start_etcd = test_deploy.EtcdCase.start_etcd
    healthy = test_deploy.EtcdCase.healthy

    def lay_out(self):
        net = own_network(self.folder)
        self.clients, self.peers = [f"http://{net}200:2379"], [f"http://{net}200:2380"]
        self.heading += f"etcd = {json.dumps(self.clients)}\n"
        (self.etcd,) = self.start_etcd()

    def kill_etcd(self):
        self.etcd.kill()
        self.etcd.wait()


class TwoHostsTest(EtcdCase):
    def lay_out(self):
        super().lay_out()
        del self.hosts["c"]

    def test_a_controller_whose_last_disk_is_gone_is_lost_also_without_etcd(self):
        self.replace_b_while_it_runs()
        self.stop_hosts()
        self.kill_etcd()
        self.boot_with_no_state()
        verdict = self.first_verdict()
        with known_bug("last-disk-without-etcd", BEGINS_AFRESH):
            self.assertEqual(verdict, "lost")


class TwoDeploysTest(LastDiskCase):
    def lay_out(self):
        """All three hosts stay."""

    def test_a_host_that_never_ran_does_not_count_as_a_disk_that_stays(self):
        self.stop_hosts()
        for self.hosts in ({"a": 1, "d": 4, "c": 3}, {"a": 1, "d": 4, "e": 5}):
            self.deploy("--stopped", "--accept-loss")
        self.boot_with_no_state()
        verdict = self.first_verdict()
        with known_bug("last-disk-after-two-stopped-deploys", BEGINS_AFRESH):
            self.assertEqual(verdict, "lost")


class RemovedHostTest(EtcdCase):
    def test_a_removed_host_with_one_seat_of_three_holds_up_no_boot(self):
        self.stop_hosts()
        old_plant = self.folder / "old.toml"
        old_plant.write_text(self.plant.read_text())
        self.hosts = {"a": 1, "b": 2, "d": 4}
        self.deploy("--stopped", "--accept-loss")
        self.start_hosts()
        self.wait_until_whole()
        self.stop_hosts()
        self.kill_etcd()
        log = self.folder / "errors.log"
        starts = log.read_text().count("event=started")
        removed = self.start("host", old_plant, "c")
        self.wait_for(lambda: log.read_text().count("event=started") > starts, "its start")
        self.start_hosts()
        self.wait_for_state("protected")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)
        self.assertIsNone(removed.poll())
