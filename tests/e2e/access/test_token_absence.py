"""A host that was cut off for a revocation does not vouch for one that has lost it."""

import contextlib
import http.server
import signal
import subprocess
import threading
import time
import urllib.request

from access import test_token_lists
from access import test_token_trust
from deploy import test_unheard_hosts
from plant_case import own_network

setUpModule = test_unheard_hosts.setUpModule


class Cable:
    def unplug(self, address):
        rules = f"""table ip cut {{ chain in {{ type filter hook input priority 0;
            ip saddr {address} drop; ip daddr {address} drop; }}; }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        self.addCleanup(self.plug_in)

    def plug_in(self):
        subprocess.run(["nft", "flush", "ruleset"], check=True)


class AbsenceTest(Cable, test_token_lists.ListCase):
    def test_having_outlived_a_host_together_proves_nothing_after_a_trust(self):
        leaver = self.issue("leaver")
        self.kill("host3")
        # Time for the other two to draw any conclusion from its silence.
        time.sleep(22)
        # If it were only frozen, its sockets would keep the news for it.
        self.unplug(own_network(self.folder) + "1")
        self.signal_host("host1", signal.SIGSTOP)
        self.bring_back("host3")
        self.run_vplc("token", self.plant, "trust")
        self.revoke("leaver")

        self.kill("host2", "host3")
        self.bring_back("host2", empty=True)
        self.plug_in()
        self.signal_host("host1", signal.SIGCONT)
        self.wait_for(lambda: "leaver" in self.list_of("host2"), "the old list")
        until = time.monotonic() + 7
        while time.monotonic() < until:
            for host in ("host1", "host2"):
                self.assertNotEqual(self.call(host, leaver), 200)
            time.sleep(0.1)

        self.bring_back("host3")
        for host in ("host1", "host2", "host3"):
            self.refuses(host, leaver)


class EtcdTest(Cable, test_token_trust.EtcdCase):
    """Only etcd has kept the revocation that host3 has missed."""

    def returns_to_old_disks(self, old):
        leaver = self.issue("leaver")
        self.wait_for_answer("host3", leaver, 200)
        self.unplug(own_network(self.folder) + "3")
        self.signal_host("host3", signal.SIGSTOP)
        self.revoke("leaver")
        self.kill("host1", "host2")
        for host, text in old.items():
            self.put_machine_back(host, text)
        self.bring_back("host1", "host2")
        for host in old:
            self.wait_for(lambda: self.call(host, leaver) in (401, 503), "an answer")
        self.plug_in()
        self.signal_host("host3", signal.SIGCONT)
        for host in ("host3", "host1", "host2"):
            self.refuses(host, leaver)

    def test_a_host_that_returns_to_older_lists_asks_it(self):
        self.issue("early")
        self.returns_to_old_disks({host: self.list_of(host) for host in ("host1", "host2")})

    def test_a_host_that_returns_to_empty_lists_asks_it(self):
        self.returns_to_old_disks({"host1": "", "host2": ""})


class SlowEtcdTest(test_token_trust.EtcdCase):
    """Of eight hosts, host8 is no registrar."""

    delay = 0

    def write_plant(self):
        super().write_plant()
        case, direct = self, urllib.request.build_opener(urllib.request.ProxyHandler({}))

        class Relay(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                time.sleep(case.delay)
                with (contextlib.suppress(OSError),
                      direct.open(case.clients[0] + self.path, body) as answer):
                    self.send_response_only(200)
                    self.end_headers()
                    self.wfile.write(answer.read())

        relay = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay)
        threading.Thread(target=relay.serve_forever).start()
        self.addCleanup(relay.server_close)
        self.addCleanup(relay.shutdown)
        text = self.plant.read_text().replace(self.clients[0],
                                              f"http://127.0.0.1:{relay.server_port}")
        for number in range(4, 9):
            address = f"{own_network(self.folder)}{10 + number}:4100"
            text += f'[[host]]\nname = "host{number}"\naddress = "{address}"\n'
        self.plant.write_text(text)

    def bring_back(self, *hosts):
        super().bring_back(*hosts, *(f"host{number}" for number in range(4, 9)))

    def test_a_host_that_is_no_registrar_catches_up_between_rare_calls(self):
        token = self.issue("anna")
        self.wait_for_answer("host1", token, 200)
        self.delay = 0.6
        self.kill("host8")
        super().bring_back("host8")

        def is_taken():
            time.sleep(3.5)  # By then any lease has run out.
            return self.call("host8", token) == 200

        self.wait_for(is_taken, "host8 to take the token")
