"""`vplc shutdown` exits with 0 only if no host can be running a machine."""

import os
import subprocess
import time

from deploy import test_unheard_hosts
from deploy.test_behind import AlarmCase
from plant_case import PATIENCE_SECONDS, VPLC, own_network
from processes import Process

setUpModule = test_unheard_hosts.setUpModule


class ShutdownTest(AlarmCase):
    def setUp(self):
        super().setUp()
        self.start_apart()
        self.wait_until_whole()

    def test_a_host_behind_a_firewall_that_rejects_is_not_taken_for_stopped(self):
        rule = f"ip daddr {own_network(self.folder)}3 tcp dport 4100 reject with tcp reset"
        chain = f"type filter hook input priority 0; {rule};"
        rules = f"table ip test {{\nchain calls {{ {chain} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.addCleanup(subprocess.run, ["nft", "flush", "ruleset"], check=True)
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        self.assertIn("c may still be running", done.stderr)

    def boot_only_a(self):
        self.stop_hosts()
        first = self.start("host", self.plant, "a")
        self.wait_for(lambda: self.status()["hosts"]["a"]["up"], "a")
        return first

    def test_hosts_that_could_start_a_controller_are_named_if_they_never_answer(self):
        self.boot_only_a()
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        self.assertIn("b may still be running: if it is only booting, it may yet start steady",
                      done.stderr)

    def test_hosts_that_boot_after_it_start_no_machine(self):
        self.run_vplc("deploy", self.plant)
        first = self.boot_only_a()
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        self.assertIn("steady comes back stopped", done.stdout)
        first.wait(PATIENCE_SECONDS)
        for host in "bca":
            self.start("host", self.plant, host)
        self.wait_for_state("stopped")
        self.run_vplc("start", self.plant, "steady")
        self.wait_until_whole()

    def test_those_that_overlap_keep_nothing_stopped(self):
        """As when each rack's UPS gives one. Some find only the host that is the last to end."""
        self.run_vplc("deploy", self.plant)
        commands = []
        while len(commands) < 20 and any(each.poll() is None for each in self.servers.values()):
            commands.append(self.start("shutdown", self.plant))
            time.sleep(0.05)
        for command in commands:
            command.wait(PATIENCE_SECONDS)
        self.assertNotIn("comes back stopped", (self.folder / "output.log").read_text())

    def test_it_waits_for_such_hosts(self):
        first = self.boot_only_a()
        command = self.enterContext(Process([VPLC, "shutdown", self.plant], text=True,
                                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self.addCleanup(command.kill)
        first.wait(PATIENCE_SECONDS)
        late = self.start("host", self.plant, "b")
        said = command.communicate(timeout=PATIENCE_SECONDS)[0]
        # A machine that is too busy for that to boot in time must be told of it.
        self.assertRegex(said, "b is shut down|b may still be running")
        self.assertEqual(command.returncode == 0, "b is shut down" in said)
        if command.returncode == 0:
            self.assertEqual(late.wait(PATIENCE_SECONDS), os.EX_OK)
