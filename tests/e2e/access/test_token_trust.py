"""Revocations that the hosts have lost, in a plant with etcd."""

import shutil

from access import test_token_lists
from access.test_access import HOSTS
from with_etcd import WithEtcd

ALARM = "until it has read the revocations in etcd"


class EtcdCase(WithEtcd, test_token_lists.LostRevocationCase):
    def write_plant(self):
        super().write_plant()
        heading = f'name = "mill"\n{self.place_etcd()}'
        self.plant.write_text(heading + self.plant.read_text())
        (self.etcd,) = self.start_etcd()

    def stop_etcd(self):
        self.etcd.kill()
        self.etcd.wait()


class EtcdTest(EtcdCase):
    def test_revoke_fails_until_etcd_has_it_and_the_hosts_refuse_the_token_at_once(self):
        leaver, stayer = self.issue("leaver"), self.issue("stayer")
        for host in HOSTS:
            self.wait_for_answer(host, leaver, 200)
        self.stop_etcd()
        self.run_vplc("token", self.plant, "trust", statuses=(1,))
        self.assertIn("when etcd is back", self.revoke("leaver", statuses=(1,)).stderr)
        for host in HOSTS:
            self.refuses(host, leaver)
            self.wait_for_answer(host, stayer, 200)
        self.start_etcd()
        self.revoke("leaver")

    def test_an_etcd_that_has_gone_back_with_a_disk_revives_no_token(self):
        def empty_etcd():
            self.stop_etcd()
            shutil.rmtree(self.folder / "etcd0")
            self.start_etcd()

        def has_given_up(host):
            self.refuses(host, leaver, 503)
            return "token PLANT trust" in str(self.status()["hosts"][host])

        leaver = self.lose_revocation(empty_etcd)
        for host in ("host1", "host3"):
            self.wait_for(lambda: has_given_up(host), "the alarm")
        self.run_vplc("token", self.plant, "trust")
        later = self.issue("later")
        for host in ("host1", "host3"):
            self.refuses(host, leaver)
            self.wait_for_answer(host, later, 200)

    def test_old_disks_do_not_undo_a_trust(self):
        token = self.issue("anna")
        old = self.list_of("host1")
        self.run_vplc("token", self.plant, "trust")
        (self.folder / "keys/revoked.json").unlink()
        self.kill(*HOSTS)
        for host in HOSTS:
            self.put_machine_back(host, old)
        self.bring_back(*HOSTS)
        for host in HOSTS:
            self.refuses(host, token)

    def restart_with_old_disks(self, without_etcd):
        """Afterwards only etcd has the revocation."""
        leaver, stayer = self.issue("leaver"), self.issue("stayer")
        old = {host: self.list_of(host) for host in ("host1", "host2")}
        self.kill("host3")
        self.revoke_from_a_desk("leaver")
        self.kill(*old)
        for host, text in old.items():
            self.put_machine_back(host, text)
        if without_etcd:
            self.stop_etcd()
        self.bring_back(*HOSTS)
        return leaver, stayer

    def test_old_disks_do_not_undo_what_etcd_has(self):
        leaver, stayer = self.restart_with_old_disks(without_etcd=False)
        for host in HOSTS:
            self.refuses(host, leaver)
            self.wait_for_answer(host, stayer, 200)

    def test_hosts_that_start_without_etcd_take_no_token_and_say_so(self):
        leaver, stayer = self.restart_with_old_disks(without_etcd=True)
        for host in HOSTS:
            self.wait_for(lambda: ALARM in str(self.status()["hosts"][host]), "the alarm")
            self.refuses(host, leaver, 503)
        self.start_etcd()
        for host in HOSTS:
            self.refuses(host, leaver)
            self.wait_for_answer(host, stayer, 200)
        self.assertNotIn("no named token", str(self.status()["hosts"]))

    def wait_for_revocations(self, count, *hosts):
        for host in hosts:
            self.wait_for(lambda: self.list_of(host).count('"revoked"') == count, "revocations")

    def test_what_etcd_said_holds_for_a_token_that_arrives_later(self):
        self.issue("early")
        old = {host: self.list_of(host) for host in ("host1", "host2")}
        leaver = self.issue("leaver")
        self.wait_for(lambda: "leaver" in self.list_of("host3"), "the token")
        self.kill("host3")
        self.revoke("early")
        self.revoke_from_a_desk("leaver")
        self.kill(*old)
        for host, text in old.items():
            self.put_machine_back(host, text)
        self.bring_back(*old)
        self.wait_for_revocations(2, *old)
        self.stop_etcd()
        self.bring_back("host3")
        self.wait_for_revocations(2, *HOSTS)
        for host in HOSTS:
            self.refuses(host, leaver)

    def test_empty_hosts_learn_it_from_etcd(self):
        leaver = self.issue("leaver")
        self.kill("host3")
        self.revoke_from_a_desk("leaver")
        self.kill("host1", "host2")
        self.bring_back("host1", "host2", empty=True)
        self.wait_for_revocations(1, "host1", "host2")
        self.stop_etcd()
        self.bring_back("host3")
        self.refuses("host3", leaver)
