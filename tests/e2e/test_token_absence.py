"""A host that was cut off for a revocation does not vouch for one that has lost it."""

import signal
import subprocess
import time

import test_token_lists
import test_unheard_hosts
from plant_case import own_network

setUpModule = test_unheard_hosts.setUpModule


class AbsenceTest(test_token_lists.ListCase):
    def unplug(self, address):
        rules = f"""table ip cut {{ chain in {{ type filter hook input priority 0;
            ip saddr {address} drop; ip daddr {address} drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.addCleanup(self.plug_in)

    def plug_in(self):
        subprocess.run(["nft", "flush", "ruleset"], check=True)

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
