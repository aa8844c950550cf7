"""Healing goes on beside a host that has a trouble of its own, and readers keep up with it."""

import signal
import socket
import subprocess

from plant_case import VPLC, own_network
from processes import Process
from reshape import test_healing
from scada_case import open_stream
from starts import test_hung_disk


class TroublesTest(test_healing.HealingCase):
    def begin(self):
        """Returns the hosts with a seat, copies first, and those with none."""
        self.use_hosts("abcdefgh")
        self.field = self.start("field", self.plant, "field")
        with test_hung_disk.preloading(self.folder):
            self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.wait_until_whole()
        self.deploy()
        seats = self.hosts_of_copies("steady")
        placement = self.revisions()[-1]["placements"]["steady"]
        seats += [host for host in placement["seats"] if host not in seats]
        return seats, [host for host in self.hosts if host not in seats]

    def test_a_spare_whose_disk_hangs_holds_no_step_up(self):
        seats, _ = self.begin()
        (self.folder / "hangs").write_text(str(self.folder.resolve() / "data" / seats[-1]))
        for host in seats[:2]:
            self.kill(host)
            self.wait_until_out(host)

    def test_a_deploy_finds_a_stand_in_that_takes_over_while_it_waits_for_the_dead_host(self):
        seats, _ = self.begin()
        source = self.folder / "counter.st"
        source.write_text(source.read_text().replace("Ticks + 1", "Ticks + 2"))
        self.servers[seats[0]].send_signal(signal.SIGSTOP)
        self.assertIn("is in effect", self.deploy())
        self.kill(seats[0])

    def test_readers_find_a_stand_in_though_their_host_cannot_take_a_seat(self):
        seats, (blocked, stand_in) = self.begin()
        ip = own_network(self.folder) + str(self.hosts[blocked])
        self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind((ip, 4100))
        self.kill(stand_in)
        self.kill(seats[-1])
        self.wait_for(lambda: "cannot take the seats" in self.alarms(), "the alarm")
        self.servers[stand_in] = self.start("host", self.plant, stand_in)
        self.wait_for(lambda: self.status()["hosts"][stand_in]["up"], "the stand-in")
        self.kill(seats[0])
        self.wait_for(lambda: self.primary_of("steady") == stand_in, "its takeover")
        token = (self.folder / "keys/read.token").read_text().strip()

        def is_good():
            with open_stream(f"{ip}:4100", token, "steady.Scans", timeout=30) as answer:
                return b'"good"' in answer.readline()

        self.wait_for(is_good, "a good value")

    def test_a_subscriber_learns_of_a_stand_in_before_that_takes_over(self):
        seats, _ = self.begin()
        said = self.folder / "said"
        with open(said, "w") as file:
            command = self.enterContext(Process(
                [VPLC, "subscribe", self.plant, "steady.Scans"], stdout=file,
                stderr=subprocess.STDOUT))
        self.addCleanup(command.kill)

        def await_values(count):
            wanted = len(said.read_text().splitlines()) + count
            self.wait_for(lambda: len(said.read_text().splitlines()) >= wanted, "further values")
            return said.read_text()

        await_values(1)
        self.kill(seats[2])
        self.wait_until_out(seats[2])
        before = await_values(30)
        for host in seats[:2]:
            self.drain(host)
        self.wait_for(lambda: self.primary_of("steady") not in seats, "the stand-in's turn")
        self.assertNotIn("stale", await_values(20).removeprefix(before))
