"""Open bugs of ids, tokens and certificates."""

import ctypes
import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

from access.test_access import HOSTS
from calls.test_order import OrderCase
from known_bug import known_bug
from loopback import CLONE_NEWNET
from plant_case import own_network


class CallsTest(OrderCase):
    def test_a_repeat_is_known_after_many_other_changes(self):
        self.up()
        key = self.run_vplc("id", self.plant, "line").stdout.strip()
        write = ("write", self.plant, "line", "Target", "1", "--id", key)
        self.run_vplc(*write)
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(lambda _: self.make("PUT", "tags/Speed", "1"), range(500)))
        with known_bug("repeat-is-forgotten-soon", "too many changes"):
            repeat = self.try_vplc(*write)
            self.assertEqual(repeat.returncode, 0, repeat.stderr)

    def test_a_second_host_has_the_event_of_a_confirmed_force(self):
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
                ip daddr != {own} tcp sport 4100 drop\n}}\n}}""")

        def is_forced():
            link = self.link(next(hosts))
            link.source_address = (own, 0)
            reply = self.call(link, "PUT", "forces/Speed", "4711", **{"Vplc-Direct": "1"})
            return reply["result"] == "done"

        hosts = itertools.cycle(HOSTS)
        self.wait_for(is_forced, "a force")
        logs = [each for each in self.folder.glob("data/*/history/*.log")
                if '"4711"' in each.read_text()]
        with known_bug("confirmed-command-lacks-its-event", "1 not greater"):
            self.assertGreater(len(logs), 1)
