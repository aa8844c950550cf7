"""Commands act on what the hosts run, from whichever earlier description they are given."""

import http.client
import json
import shutil

from deploy.test_behind import AlarmCase
from plant_case import PATIENCE_SECONDS, own_network


class OldDesksCase(AlarmCase):
    """`steady` begins on host a alone, and ends on d, e and f, which the first desk lacks."""

    def copy_desk(self):
        """It has the description and the keys, and cannot read the revisions."""
        desk = self.folder / f"desk{len(self.desks)}"
        shutil.copytree(self.folder / "keys", desk / "keys")
        shutil.copy(self.folder / "counter.st", desk)
        self.desks.append(shutil.copy(self.plant, desk))

    def setUp(self):
        super().setUp()
        self.desks = []
        self.lines["steady"] |= {"hosts": ["a"], "standbys": 0}
        self.describe()
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()
        self.wait_for_state("degraded")
        self.deploy()
        self.copy_desk()
        self.lines["steady"] = {"port": 1, "hosts": list("abc")}
        self.deploy()
        self.wait_until_whole()
        self.copy_desk()

    def grow(self):
        self.hosts.update(d=4, e=5, f=6)
        self.deploy()
        for host in "def":
            self.servers[host] = self.start("host", self.plant, host)
        self.wait_for(lambda: all(self.status()["hosts"][host]["up"] for host in "def"), "hosts")
        self.lines["steady"]["hosts"] = list("defabc")
        self.lines["added"] = {"port": 2, "hosts": list("def")}
        self.deploy()
        self.wait_for(lambda: set(self.hosts_of_copies("steady")) == set("def"), "the move")
        self.wait_for_state("protected")


class OldDesksTest(OldDesksCase):
    def call_c(self, method, path):
        token = (self.folder / "keys/operate.token").read_text().strip()
        host = http.client.HTTPConnection(f"{own_network(self.folder)}3:4100", timeout=100)
        self.addCleanup(host.close)
        host.request(method, path, "", {"Authorization": f"Bearer {token}"})
        return json.load(host.getresponse())

    def test_each_command_works_from_each_desk(self):
        self.grow()
        for value, desk in enumerate(self.desks):
            for name in self.lines:
                self.run_vplc("write", desk, name, "Setpoint", str(value + 7))
                self.assertEqual(self.read(name, "Setpoint"), value + 7)
                self.assertIn("Stopped", self.run_vplc("stop", desk, name).stdout)
                self.assertIn("operator", self.status_of(name)["halts"])
                self.run_vplc("start", desk, name)
        self.assertIn("f is shut down", self.run_vplc("shutdown", self.desks[0]).stdout)
        for server in self.servers.values():
            self.assertEqual(server.wait(PATIENCE_SECONDS), 0)

    def test_one_seat_of_three_confirms_no_hold(self):
        self.stop_hosts()
        self.start("host", self.plant, "a")
        self.wait_for(lambda: self.status()["hosts"]["a"]["up"], "a")
        done = self.run_vplc("stop", self.desks[0], "steady", statuses=(1,))
        self.assertIn("too few of its hosts", done.stderr)

    def test_a_host_that_has_missed_the_growth_does_not_answer_that_it_is_held(self):
        self.kill("c")
        apart = shutil.copytree(self.folder / "revisions", self.folder / "apart")
        self.grow()
        self.start("host", self.plant, "c", "--revisions", apart)
        self.wait_for(lambda: self.status()["hosts"]["c"]["up"], "c")
        answer = self.call_c("POST", "/v1/controllers/steady/stop")
        is_stopped = "operator" in self.status_of("steady").get("halts", [])
        self.assertEqual(answer["result"] == "done", is_stopped, answer)
