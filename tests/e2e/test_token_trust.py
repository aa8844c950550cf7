"""`vplc token trust` in a plant with etcd, on a machine that has made no revocation."""

import json

import test_deploy
import test_token_lists
from plant_case import own_network


class EtcdTest(test_token_lists.LostRevocationCase):
    start_etcd = test_deploy.EtcdCase.start_etcd
    healthy = test_deploy.EtcdCase.healthy

    def write_plant(self):
        super().write_plant()
        net = own_network(self.folder)
        self.clients, self.peers = [f"http://{net}200:2379"], [f"http://{net}200:2380"]
        heading = f'name = "mill"\netcd = {json.dumps(self.clients)}\n'
        self.plant.write_text(heading + self.plant.read_text())
        (self.etcd,) = self.start_etcd()

    def test_it_waits_for_etcd_and_keeps_what_was_revoked_elsewhere(self):
        stayer = self.issue("stayer")
        leaver = self.lose_revocation()
        (self.folder / "keys/revoked.json").unlink()
        self.etcd.kill()
        self.etcd.wait()
        done = self.run_vplc("token", self.plant, "trust", statuses=(1,))
        self.assertIn("etcd may have a revocation", done.stderr)
        self.refuses("host1", leaver, 503)

        self.start_etcd()
        self.run_vplc("token", self.plant, "trust")
        for host in ("host1", "host3"):
            self.refuses(host, leaver)
            self.wait_for_answer(host, stayer, 200)
