"""A coupler that an unfinished deploy removes serves the old program for as long as that runs."""

import signal

import test_rewire
from plant_case import PlantCase, own_network

FIRST = test_rewire.FIRST


class UnfinishedRemovalTest(PlantCase):
    write_plant = test_rewire.RewireTest.write_plant
    describe = test_rewire.RewireTest.describe
    deploy = test_rewire.RewireTest.deploy
    echo = test_rewire.RewireTest.echo
    wait_until_driven = test_rewire.RewireTest.wait_until_driven

    def test_a_field_that_restarts_has_it_until_the_program_changes(self):
        field = self.start("field", self.plant, "field")
        hosts = [self.start("host", self.plant, f"host{i}") for i in (1, 2, 3)]
        self.wait_until_whole()
        self.deploy()
        self.wait_until_driven(FIRST)
        # The deploy cannot see the force, which then holds up the change.
        self.run_vplc("force", self.plant, "line", "Ticks[3]", "5")
        for host in hosts:
            host.send_signal(signal.SIGSTOP)
        self.describe([["head"], []])
        self.deploy(statuses=(1,))
        field.kill()
        field.wait()
        self.start("field", self.plant, "field")
        for host in hosts:
            host.send_signal(signal.SIGCONT)
        self.wait_for(lambda: "with an older program" in str(self.status()), "the alarm")
        self.wait_for_state("protected")
        self.wait_until_driven(FIRST)

        self.run_vplc("force", self.plant, "line", "--release-all")
        self.assertIn("Revision 2 is in effect", self.deploy())
        self.wait_until_driven([["head"]])
        self.wait_for(lambda: not self.is_listening(4201), "the removed coupler to go")

    def is_listening(self, port):
        address = bytes(map(int, f"{own_network(self.folder)}9".split(".")))
        with open("/proc/net/udp") as sockets:
            return f" {address[::-1].hex().upper()}:{port:04X} " in sockets.read()
