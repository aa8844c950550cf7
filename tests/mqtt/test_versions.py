"""What MQTT 5 and MQTT 3.1.1 each ask of the edge node."""

import signal

import test_troubles
from known_bug import known_bug
from test_sparkplug import COMMANDS

DISCONNECT, WITH_WILL = 0xE0, 4
FIRST_TOTAL = 4_000_000_000


class VersionTest(test_troubles.FrontCase):
    def send_retained(self):
        self.scada.send(COMMANDS, {"name": "Total", "int_value": 1}, retain=True)

    def wait_for_farewell(self, *packet):
        """A node that the broker keeps waiting leaves without one, so others have their turn."""

        def said():
            session, node = self.scada.births[-1], self.node()
            self.signal_host(node, signal.SIGTERM)
            self.wait_for(lambda: self.scada.births[-1] != session, "another node")
            self.wait_for(lambda: not any(node in words for words in self.processes().values()),
                          "the host to end")
            self.start("host", self.plant, node)
            self.wait_until_whole()
            return any(last.endswith(bytes(packet)) for last in self.front.farewells)

        self.wait_for(said, f"the packet {packet}")

    def test_with_5_it_disconnects_with_its_will(self):
        self.start_behind_front()
        self.wait_for_farewell(DISCONNECT, 1, WITH_WILL)

    def test_with_3_a_retained_command_is_refused_and_others_are_not(self):
        self.start_behind_front(knows_version_5=False)
        self.refused("it is retained", self.send_retained)
        self.command("Speed", 5, int_value=5)
        self.assertEqual(self.read("line", "Total"), FIRST_TOTAL)
        self.wait_for_farewell(DISCONNECT, 0)

    def test_with_3_so_is_one_that_the_broker_is_late_to_show_as_retained(self):
        self.start_behind_front(knows_version_5=False)
        self.front.withheld = []
        self.wait_for(lambda: self.send_retained() or self.front.withheld, "the node's question")
        self.wait_for(lambda: self.send_retained() or "it is retained" in self.logs()
                      or self.read("line", "Total") == 1, "its verdict")
        total = self.read("line", "Total")
        with known_bug("n98-retained-command", f"1 != {FIRST_TOTAL}"):
            self.assertEqual(total, FIRST_TOTAL)
