"""The event of a command reaches a second disk before the answer, or the answer says so."""

import ctypes
import itertools
import subprocess

from access.test_access import HOSTS
from calls.test_order import OrderCase
from loopback import CLONE_NEWNET
from plant_case import own_network


class LoneEventTest(OrderCase):
    def force_while_the_hosts_are_parted(self, more_rules=""):
        """Gives the answer, and the logs of the history that have the force. Scans go on."""
        libc = ctypes.CDLL(None)
        former = self.enterContext(open("/proc/self/ns/net"))
        if libc.unshare(CLONE_NEWNET) != 0:
            self.skipTest("it needs a network namespace")
        self.addCleanup(libc.setns, former.fileno(), CLONE_NEWNET)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.up()
        own = own_network(self.folder) + "101"
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip cut {{
            chain input {{ type filter hook input priority 0
                ip saddr != {own} tcp dport 4100 drop
                ip daddr != {own} tcp sport 4100 drop
                {more_rules}\n}}\n}}""")

        def force():
            link = self.link(next(hosts))
            link.source_address = (own, 0)
            replies.append(self.call(link, "PUT", "forces/Speed", "4711", **{"Vplc-Direct": "1"}))
            return replies[-1]["result"] == "done"

        hosts, replies = itertools.cycle(HOSTS), []
        self.wait_for(force, "a force")
        return replies[-1], [each for each in self.folder.glob("data/*/history/*.log")
                             if '"4711"' in each.read_text()]

    def test_a_force_says_so_if_no_other_host_has_its_event(self):
        # A datagram whose first parcel is a memo has that kind after its two headers.
        reply, [log] = self.force_while_the_hosts_are_parted("meta l4proto udp @th,216,8 62 drop")
        self.assertIn(f"Only {log.parts[-3]} has this in its history", reply["message"])

    def test_a_second_host_has_the_event_of_a_confirmed_force(self):
        reply, logs = self.force_while_the_hosts_are_parted()
        self.assertGreater(len(logs), 1)
        self.assertNotIn("Only", reply["message"])
