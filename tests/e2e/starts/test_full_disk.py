"""A host whose disk refuses writes as it stops or starts. A limit on the size of files fills it."""

import resource
import subprocess
import unittest
from signal import SIGKILL, SIGSTOP

from plant_case import PATIENCE_SECONDS, VPLC, PlantCase, own_network

HOSTS = ("host1", "host2", "host3")


class FullDiskTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(
            "PROGRAM Line VAR RETAIN Scans : DINT; END_VAR Scans := Scans + 1; END_PROGRAM",
            'period = "100ms"\nhosts = ["host1", "host2", "host3"]\n[[controller.segment]]\n'
            f'address = "{own_network(self.folder)}9:4200"\ncouplers = "1/1"\n',
        )

    def setUp(self):
        super().setUp()
        self.start("field", self.plant, "field")
        self.hosts = {name: self.start("host", self.plant, name) for name in HOSTS}
        self.wait_until_whole()

    def test_only_a_host_that_cannot_store_the_end_of_a_run_fails(self):
        for name in ("host1", "host3"):
            resource.prlimit(self.hosts[name].pid, resource.RLIMIT_FSIZE, (0, 0))
            self.wait_for(
                lambda name=name: "refuses writes" in str(self.status()["hosts"][name]), "an alarm"
            )
        self.assertEqual(self.interrupt(self.hosts["host1"]), 0)
        self.wait_for_state("protected")
        self.assertEqual(self.interrupt(self.hosts["host2"]), 0)
        self.assertEqual(self.interrupt(self.hosts["host3"]), 1)

    def test_a_shutdown_names_a_controller_if_most_of_its_disks_fail(self):
        primary = self.primary_of("line", seat=0)
        full = [name for name in HOSTS if name != primary]
        for name in full:
            resource.prlimit(self.hosts[name].pid, resource.RLIMIT_FSIZE, (0, 0))
            self.wait_for(
                lambda name=name: "refuses writes" in str(self.status()["hosts"][name]), "an alarm"
            )
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        self.assertIn(f"line may need `vplc resume`, since the disks of {', '.join(full)}",
                      done.stderr)

    def test_a_stop_or_force_that_no_disk_has_says_so(self):
        for host in self.hosts.values():
            resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        self.wait_for(lambda: str(self.status()["hosts"]).count("refuses writes") >= 3, "alarms")
        done = self.run_vplc("stop", self.plant, "line", statuses=(3,))
        self.assertIn("Its outputs are at their safe values. NO DISK has", done.stdout)
        self.run_vplc("start", self.plant, "line")
        done = self.run_vplc("force", self.plant, "line", "Scans", "7", statuses=(3,))
        self.assertIn("Scans is forced to 7. NO DISK has", done.stdout)
        self.assertEqual(self.read("line", "Scans"), 7)
        self.run_vplc("force", self.plant, "line", "--release-all")

    def test_a_resume_says_that_disks_refuse_writes(self):
        # So that host1 has a newer state than host2.
        self.interrupt(self.hosts.pop("host2"))
        self.wait_for_state("protected")
        self.run_vplc("write", self.plant, "line", "Scans", "1")
        for signal in (SIGSTOP, SIGKILL):
            for host in self.hosts.values():
                host.send_signal(signal)
        for host in self.hosts.values():
            host.wait()
        self.hosts = {name: self.start("host", self.plant, name) for name in HOSTS[:2]}
        for name in self.hosts:
            self.wait_for(lambda name=name: self.status()["hosts"][name]["up"], name)
        for host in self.hosts.values():
            resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        refused = self.run_vplc("resume", self.plant, "line", "--force", statuses=(1,))
        self.assertIn("disks take writes", refused.stderr)

    def test_writes_go_on_while_two_hosts_of_three_have_room(self):
        full = self.primary_of("line", seat=0)
        resource.prlimit(self.hosts[full].pid, resource.RLIMIT_FSIZE, (0, 0))
        for value in range(10):
            self.run_vplc("write", self.plant, "line", "Scans", str(value))
        self.wait_for(lambda: self.primary_of("line") != full, "the primary to move")
        self.run_vplc("stop", self.plant, "line")
        self.run_vplc("write", self.plant, "line", "Scans", "4711")
        self.assertEqual(self.read("line", "Scans"), 4711)

    def test_a_host_with_no_room_for_a_revision_is_behind_until_it_has(self):
        self.run_vplc("deploy", self.plant)
        self.interrupt(self.hosts["host3"])
        program = self.folder / "line.st"
        # The revision's file is compressed, so it fits. The source does not.
        program.write_text(program.read_text().replace("+ 1", "+ 2") + "(* more *)\n" * 50_000)
        self.run_vplc("deploy", self.plant)
        log = self.folder / "waiting.log"
        with log.open("w") as errors:
            words = ["prlimit", "--fsize=200000:unlimited", VPLC, "host", self.plant, "host3"]
            host = subprocess.Popen(words, stderr=errors)
        self.addCleanup(host.wait, PATIENCE_SECONDS)
        self.addCleanup(host.kill)
        for alarm in ("File too large", "it lacks revision 2"):
            self.wait_for(lambda: alarm in str(self.status()["hosts"]["host3"]), "its alarm")
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        self.wait_until_whole()


if __name__ == "__main__":
    unittest.main()
