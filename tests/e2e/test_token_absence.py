"""A host that was cut off for a revocation does not vouch for one that has lost it."""

import signal
import subprocess
import time

import test_token_lists
import test_token_trust
import test_unheard_hosts
from plant_case import own_network

setUpModule = test_unheard_hosts.setUpModule


class Cable:
    def unplug(self, address):
        rules = f"""table ip cut {{ chain in {{ type filter hook input priority 0;
            ip saddr {address} drop; ip daddr {address} drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.addCleanup(self.plug_in)

    def plug_in(self):
        subprocess.run(["nft", "flush", "ruleset"], check=True)


class AbsenceTest(Cable, test_token_lists.ListCase):
    def test_having_outlived_a_host_together_proves_nothing_after_a_trust(self):
        leaver = self.issue("leaver")
        self.kill("host3")
        # Time for the other two to draw any conclusion from its silence.
        time.sleep(22)
        # If it were only frozen, its sockets would keep the news for it.
        self.unplug(own_network(self.folder) + "1")
        self.signal_host("host1", signal.SIGSTOP)
        self.bring_back("host3")
        self.run_vplc("token", self.plant, "trust")
        self.revoke("leaver")

        self.kill("host2", "host3")
        self.bring_back("host2", empty=True)
        self.plug_in()
        self.signal_host("host1", signal.SIGCONT)
        self.wait_for(lambda: "leaver" in self.list_of("host2"), "the old list")
        until = time.monotonic() + 7
        while time.monotonic() < until:
            for host in ("host1", "host2"):
                self.assertNotEqual(self.call(host, leaver), 200)
            time.sleep(0.1)

        self.bring_back("host3")
        for host in ("host1", "host2", "host3"):
            self.refuses(host, leaver)


class EtcdTest(Cable, test_token_trust.EtcdCase):
    """Only etcd has kept the revocation that host3 has missed."""

    def returns_to_old_disks(self, old):
        leaver = self.issue("leaver")
        self.wait_for_answer("host3", leaver, 200)
        self.unplug(own_network(self.folder) + "3")
        self.signal_host("host3", signal.SIGSTOP)
        self.revoke("leaver")
        self.kill("host1", "host2")
        for host, text in old.items():
            (self.folder / "data" / host / "tokens.json").write_text(text)
        self.bring_back("host1", "host2")
        for host in old:
            self.wait_for(lambda: self.call(host, leaver) in (401, 503), "an answer")
        self.plug_in()
        self.signal_host("host3", signal.SIGCONT)
        for host in ("host3", "host1", "host2"):
            self.refuses(host, leaver)

    def test_a_host_that_returns_to_older_lists_asks_it(self):
        self.issue("early")
        self.returns_to_old_disks({host: self.list_of(host) for host in ("host1", "host2")})

    def test_a_host_that_returns_to_empty_lists_asks_it(self):
        self.returns_to_old_disks({"host1": "", "host2": ""})
