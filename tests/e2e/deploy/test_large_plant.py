"""Three real hosts in a plant that is too large for a host to keep, or for one value in etcd."""

import base64
import json
import random
import urllib.request

from deploy.test_deploy import PROGRAM
from plant_case import PATIENCE_SECONDS, PlantCase, own_network
from with_etcd import WithEtcd

ABSENT = 1100
RUNNING = {"near": "host1", "far": "host2", "farther": "host3"}


class LargePlantTest(WithEtcd, PlantCase):
    def write_plant(self):
        text = 'name = "large"\n' + self.place_etcd()
        for i in range(1, 5):
            text += f'[[host]]\nname = "host{i}"\naddress = "{own_network(self.folder)}{i}:4100"\n'
        for name, host in ({f"absent{i}": "host4" for i in range(ABSENT)} | RUNNING).items():
            program = "far.st" if name == "far" else "other.st"
            text += f'[[controller]]\nname = "{name}"\nprogram = "{program}"\nperiod = "100ms"\n'
            text += f'standbys = 0\nhosts = ["{host}"]\n'
            text += f"# {random.Random(name).randbytes(2000).hex()}\n"
        self.plant.write_text(text)
        self.edit("far.st", 1)
        self.edit("other.st", 1)
        self.run_vplc("check", self.plant)

    def setUp(self):
        super().setUp()
        (self.etcd,) = self.start_etcd()
        self.hosts = {host: self.start("host", self.plant, host) for host in RUNNING.values()}
        for name in RUNNING:
            self.status_of(name)

    def edit(self, file, version):
        (self.folder / file).write_text(PROGRAM.format(version=version, variables="", kind="DINT"))

    def open(self, url, body=None, headers=()):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        direct.addheaders = list(headers)
        return direct.open(url, body, timeout=PATIENCE_SECONDS)

    def ask_first_host(self, path):
        token = (self.folder / "keys/read.token").read_text().strip()
        url = f"http://{own_network(self.folder)}1:4100/v1/{path}"
        return self.open(url, headers=[("Authorization", f"Bearer {token}")])

    def pieces(self):
        keys = {"key": "AA==", "range_end": "AA==", "keys_only": True}
        with self.open(f"{self.clients[0]}/v3/kv/range", json.dumps(keys).encode()) as answer:
            names = {base64.b64decode(each["key"]) for each in json.load(answer)["kvs"]}
        return {name for name in names if b"/piece/" in name}

    def test_a_deploy_stores_only_the_pieces_that_differ(self):
        self.run_vplc("deploy", self.plant)
        self.assertGreater((self.folder / "data/host1/revisions/1.json").stat().st_size, 2_000_000)
        first = self.pieces()
        for version in (2, 3, 4):
            self.edit("far.st", version)
            self.run_vplc("deploy", self.plant, "--keep-revisions", "2")
            self.assertEqual(self.read("far", "Version"), version)
        # Each has its own for its number, for the texts, and for the controller's list of files.
        self.assertEqual(len(self.pieces() - first), 2 * 3)
        self.assertTrue(first - self.pieces())

        self.etcd.kill()
        self.assertEqual(self.interrupt(self.hosts["host2"]), 0)
        (self.folder / "cache").rename(self.folder / "old-cache")
        self.edit("far.st", 5)
        self.start("host", self.plant, "host2")
        self.status_of("far")
        self.assertEqual(self.read("far", "Version"), 4)

    def test_a_host_answers_for_controllers_that_it_has_left_out(self):
        with self.ask_first_host("changes?tags=far.Version") as stream:
            self.assertTrue(any(b'"value":1' in line for line in stream))
        with self.ask_first_host("controllers/far/tags/Version") as answer:
            self.assertEqual(json.load(answer)["values"], ["1"])
        with self.ask_first_host("status") as answer:
            names = [each["name"] for each in json.load(answer)["controllers"]]
        self.assertEqual(names, self.controllers)

    def test_losses_get_into_the_history_though_no_host_of_theirs_is_left(self):
        def events(kind, key):
            with self.ask_first_host("events?limit=5000") as answer:
                return {each[key] for each in json.load(answer)["events"] if each["event"] == kind}

        self.wait_for(lambda: events("host_started", "host") == set(self.hosts), "the copying")
        self.hosts["host2"].kill()
        self.hosts["host3"].kill()
        self.wait_for(lambda: {"far", "farther"} <= events("lost", "controller"), "both losses")
        self.assertNotIn("near", events("lost", "controller"))
