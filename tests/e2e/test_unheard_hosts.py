"""A deploy does not take hosts for stopped that only give it no answer."""

import ctypes
import json
import shutil
import subprocess
import unittest

import test_deploy
import test_reshape
from known_bug import known_bug
from plant_case import own_network
from test_behind import AlarmCase

CLONE_NEWNET = 0x40000000


def setUpModule():
    """The rules of the firewall must touch no other network than this process's own."""
    if not shutil.which("nft") or ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise unittest.SkipTest("needs nft, and the right to make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class FirewallCase(AlarmCase):
    def begin(self):
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        (self.folder / "counter.st").write_text(test_reshape.PROGRAM.replace("Run + 1", "Run + 2"))

    def block_calls(self, verdict):
        chain = f"type filter hook input priority 0; tcp dport 4100 {verdict};"
        rules = f"table ip test {{\nchain calls {{ {chain} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.addCleanup(subprocess.run, ["nft", "flush", "ruleset"], check=True)

    def assert_firewall_is_noticed(self):
        self.begin()
        self.block_calls("reject with tcp reset")
        self.assertIn("a runs, but cannot be reached", self.deploy("--stopped", status=1))
        self.assertRegex(self.deploy(status=1), r"steady: \w runs, but a firewall")
        for host in self.hosts:
            self.kill(host)
        self.assertIn("Revision 2 is in effect", self.deploy())


class FolderTest(FirewallCase):
    def test_hosts_behind_a_firewall_that_rejects_are_not_taken_for_stopped(self):
        self.assert_firewall_is_noticed()

    def test_hosts_that_are_cut_off_are_noticed_by_their_field_alone(self):
        self.begin()
        self.stop_hosts()
        apart = ("--revisions", shutil.copytree(self.folder / "revisions", self.folder / "apart"))
        self.start_hosts(*apart)
        self.wait_until_whole()
        self.wait_for_couplers("steady")
        self.block_calls("drop")
        self.assertIn("field 'field' are being driven", self.deploy("--stopped", status=1))

        self.interrupt(self.field)
        self.start("field", self.plant, "field", *apart)
        done = self.run_vplc("deploy", self.plant, "--stopped", statuses=(0, 1))
        self.assertNotIn("in effect", done.stdout)
        with known_bug("kb9-deploy-succeeds-with-old-program-alive", "is recorded"):
            self.assertEqual(done.returncode, 1, done.stdout)


class EtcdTest(FirewallCase):
    start_etcd = test_deploy.EtcdCase.start_etcd
    healthy = test_deploy.EtcdCase.healthy

    def test_hosts_behind_a_firewall_that_rejects_are_not_taken_for_stopped(self):
        net = own_network(self.folder)
        self.clients, self.peers = [f"http://{net}200:2379"], [f"http://{net}200:2380"]
        self.heading += f"etcd = {json.dumps(self.clients)}\n"
        self.describe()
        self.start_etcd()
        self.assert_firewall_is_noticed()
