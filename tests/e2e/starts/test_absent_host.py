"""One server does not boot."""

import signal

from plant_case import own_network
from starts import test_unattended


class AbsentHostTest(test_unattended.UnattendedCase):
    def expect_it_to_run_with_its_write(self):
        self.wait_for(lambda: self.status()["controllers"]["line"]["state"] == "protected", "a run")
        self.assertEqual(self.read("line", "Setpoint"), 4711)
        self.run_vplc("write", self.plant, "line", "Setpoint", "4712")

    def trust_disks(self):
        self.rewrite_plant("trust_disks = true\n" + self.plant.read_text())

    def test_an_old_disk_beside_it_loses_no_write(self):
        self.begin()
        log = self.folder / "data/host2/retained.log"
        old = log.read_bytes()
        self.signal_host("host1", signal.SIGKILL)
        self.run_vplc("write", self.plant, "line", "Setpoint", "4712")
        self.cut_the_power_and_boot([], with_field=False)
        log.write_bytes(old)
        self.boot(["host1", "host2"])
        self.wait_for(lambda: "needs host3." in self.run_vplc(
            "resume", self.plant, "line", statuses=(1,)).stderr, "the refusal")
        self.start("host", self.plant, "host3")
        self.wait_for(self.restarts, "the restart")
        self.assertEqual(self.read("line", "Setpoint"), 4712)

    def test_a_restart_does_without_the_last_primary_once_disks_are_trusted(self):
        self.begin()
        self.run_vplc("deploy", self.plant)
        self.trust_disks()
        self.assertIn("~ trust_disks = true", self.run_vplc("deploy", self.plant).stdout)
        primary = self.status_of("line")["primary"]
        self.cut_the_power_and_boot([host for host in test_unattended.HOSTS if host != primary])
        self.expect_it_to_run_with_its_write()
        self.assertGreater(self.read("line", "AtFirst"), 0)

    def test_a_plain_resume_does_without_it_and_begins_stopped(self):
        self.trust_disks()
        self.begin('"restart"', '"wait"')
        others = test_unattended.HOSTS[1:]
        self.cut_the_power_and_boot(others)
        self.wait_for(lambda: all(self.status()["hosts"][host]["up"] for host in others), "hosts")
        said = self.run_vplc("resume", self.plant, "--lost").stdout
        self.assertIn("STOPPED, since a missing disk may have had a stop", said)
        self.run_vplc("start", self.plant, "line")
        self.expect_it_to_run_with_its_write()

    def test_two_hosts_start_after_a_clean_stop_beside_couplers_that_stayed_on(self):
        self.begin('"restart"', '"wait"')
        for host in self.live[1:]:
            host.send_signal(signal.SIGTERM)
        for host in self.live[1:]:
            host.wait()
        for host in "host1", "host2":
            self.start("host", self.plant, host)
        self.expect_it_to_run_with_its_write()
        self.assertEqual(self.read("line", "AtFirst"), 0)
        self.assertEqual(self.restarts(), [])

    def test_a_resume_names_the_host_that_the_others_left_running(self):
        self.trust_disks()
        self.begin()
        for host in self.live[1:3]:
            host.terminate()
            host.wait()
        self.cut_the_power_and_boot(test_unattended.HOSTS[:2])
        self.wait_for(lambda: "needs host3." in self.run_vplc(
            "resume", self.plant, "line", statuses=(1,)).stderr, "the refusal")
        self.start("host", self.plant, "host3")
        self.expect_it_to_run_with_its_write()


class FiveHostsTest(test_unattended.UnattendedCase):
    def test_a_stop_that_lacks_a_third_disk_tells_of_the_outputs_and_what_to_do(self):
        hosts = [f"host{number}" for number in range(1, 6)]
        network = own_network(self.folder)
        more = [f'[[host]]\nname = "host{i}"\naddress = "{network}{i}:4100"\n' for i in (4, 5)]
        text = self.plant.read_text().replace("period =", "standbys = 1\nperiod =")
        self.rewrite_plant("".join(more) + text)
        self.boot(hosts)
        self.wait_until_whole()
        copies = self.hosts_of_copies("line")
        spares = [host for host in hosts if host not in copies]
        for host in spares:
            self.signal_host(host, signal.SIGKILL)
        said = self.run_vplc("stop", self.plant, "line", statuses=(3,)).stdout
        self.assertIn("Its outputs are at their safe values. FEWER THAN THREE DISKS", said)
        self.start("host", self.plant, spares[0])
        self.wait_for(lambda: self.try_vplc("stop", self.plant, "line").returncode == 0, "a stop")
