"""Named tokens on two hosts that have outlived the third."""

import json
import signal
import tomllib
import urllib.request

import test_token_lists


class PactTest(test_token_lists.ListCase):
    def news_of(self, host):
        hosts = tomllib.loads(self.plant.read_text())["host"]
        (address,) = [each["address"] for each in hosts if each["name"] == host]
        token = (self.folder / "keys/operate.token").read_text().strip()
        request = urllib.request.Request(
            f"http://{address}/v1/hosts/{host}/tokens",
            b'{"tokens": {}}',
            {"Authorization": f"Bearer {token}"},
            method="PUT",
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return json.loads(json.load(answer)["values"][0])

    def wait_for_pact(self):
        self.wait_for(lambda: self.news_of("host1").get("pact", {}).get("holds"), "a pact")

    def test_they_outlast_a_restart_with_an_old_disk(self):
        leaver, stayer = self.issue("leaver"), self.issue("stayer")
        old = self.list_of("host2")
        self.kill("host3")
        self.wait_for_pact()
        self.revoke("leaver")
        self.kill("host2")
        (self.folder / "data/host2/tokens.json").write_text(old)
        self.bring_back("host2")
        self.refuses("host2", leaver)
        for host in ("host1", "host2"):
            self.wait_for_answer(host, stayer, 200)

    def test_no_revocation_counts_behind_the_back_of_the_host_that_vouches(self):
        self.issue("leaver")
        self.signal_host("host3", signal.SIGSTOP)
        self.wait_for_pact()
        self.signal_host("host1", signal.SIGSTOP)
        self.signal_host("host3", signal.SIGCONT)
        self.assertIn("too few", self.revoke("leaver", statuses=(1,)).stderr)

        self.signal_host("host1", signal.SIGCONT)
        self.wait_for(lambda: "bound_to" not in self.news_of("host2"), "the pact's end")
        self.kill("host1")
        self.revoke("leaver")
