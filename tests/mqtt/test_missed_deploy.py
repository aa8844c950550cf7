"""A host that has missed a deploy serves no panel and no SCADA system until it has caught up."""

import re
import shutil
import socket

import test_sparkplug
from scada_case import panel_at

PORT = 5020
MAP = f"""[modbus_server]
port = {PORT}
[[expose]]
tag = "line.Divisor"
register = 0
as = "INT"
"""


class MissedDeployTest(test_sparkplug.SparkplugCase):
    more_keys = MAP

    def listens(self, number):
        with socket.socket() as link:
            return link.connect_ex((f"{self.network}{number}", PORT)) == 0

    def shows_divisor_at(self, number, register):
        if not self.listens(number):
            return False
        with panel_at(f"{self.network}{number}", PORT) as panel:
            return getattr(panel.read_holding_registers(register, 1), "registers", None) == [1]

    def is_at_broker(self, host):
        log = (self.folder / "broker.log").read_text()
        return "New client" in ["", *re.findall(f".* vplc/works/vplc/{host} .*", log)][-1]

    def test_it_closes_its_port_and_leaves_the_broker_until_it_has_the_revision(self):
        self.attach()
        self.start("field", self.plant, "field")
        first, *_ = [self.start("host", self.plant, f"host{number}") for number in (1, 2, 3)]
        self.wait_until_whole()
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: self.shows_divisor_at(1, 0), "the first map")
        self.interrupt(first)
        self.wait_for_state("protected")
        revisions, old = self.folder / "revisions", self.folder / "old-revisions"
        shutil.copytree(revisions, old)
        self.rewrite_plant(self.plant.read_text().replace("register = 0", "register = 7"))
        self.run_vplc("deploy", self.plant)

        # It believes its own folder, until that fails it and it asks the others.
        self.start("host", self.plant, "host1", "--revisions", old)
        self.wait_for(lambda: self.listens(1) and self.is_at_broker("host1"), "it to serve")
        (old / "2.json").write_text("damaged")
        self.wait_for(lambda: not self.listens(1), "its port to close")
        self.wait_for(lambda: not self.is_at_broker("host1"), "it to leave the broker")
        self.assertIn("it lacks revision 2", self.alarms())
        self.wait_for(lambda: self.shows_divisor_at(2, 7), "another host's map")
        self.wait_for_data()
        self.assertNotEqual(self.node(), "host1")
        self.assertFalse(self.listens(1) or self.is_at_broker("host1"))

        shutil.copy(revisions / "2.json", old / "draft")
        (old / "draft").replace(old / "2.json")
        self.wait_for(lambda: self.shows_divisor_at(1, 7), "the second map")
        self.wait_for(lambda: self.is_at_broker("host1"), "its return to the broker")
