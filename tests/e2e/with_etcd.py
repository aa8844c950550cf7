"""A real etcd for a PlantCase."""

import json
import subprocess
import urllib.request

from plant_case import own_network


class WithEtcd:
    """Its members have the addresses in `clients` and `peers`."""

    def place_etcd(self, ip=None):
        """Gives it one member. Returns the line that names it in a description."""
        ip = ip or own_network(self.folder) + "200"
        self.clients, self.peers = [f"http://{ip}:2379"], [f"http://{ip}:2380"]
        return f"etcd = {json.dumps(self.clients)}\n"

    def start_etcd(self, *options):
        cluster = ",".join(f"m{member}={url}" for member, url in enumerate(self.peers))
        members = []
        for member, (client, peer) in enumerate(zip(self.clients, self.peers)):
            words = ["etcd", "--name", f"m{member}", "--data-dir", self.folder / f"etcd{member}"]
            words += ["--listen-client-urls", client, "--advertise-client-urls", client]
            words += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
            words += ["--initial-cluster", cluster, *options]
            members.append(subprocess.Popen(words, stderr=subprocess.DEVNULL))
            self.addCleanup(members[-1].wait)
            self.addCleanup(members[-1].kill)
        self.wait_for(lambda: all(map(self.healthy, self.clients)), "etcd")
        return members

    def healthy(self, url, *handlers):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), *handlers)
        try:
            with direct.open(f"{url}/health", timeout=5) as answer:
                return json.load(answer)["health"] == "true"
        except OSError:
            return False
