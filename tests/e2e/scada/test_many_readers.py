"""Clients take all the subscriptions that a host has for them."""

import json
import struct

from calls.test_order import OrderCase

ORDER = json.dumps({"interval": 10**9, "items": [{"controller": "line", "tags": ["Run"]}]})


class ManyReadersTest(OrderCase):
    def test_a_panel_still_gets_values(self):
        def subscribe(host):
            link = self.link(host)
            link.request("POST", "/v1/host/samples", ORDER, {"Authorization": f"Bearer {token}"})
            return self.enterContext(link.getresponse()).status

        def reads():
            with self.panel("host1", "101") as panel:
                panel.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 1, 0, 1))
                return panel.recv(100)[7:] == b"\1\1\0"

        self.up()
        token = (self.folder / "keys/read.token").read_text().strip()
        for host in "host1", "host2", "host3":
            self.assertEqual([subscribe(host) for _ in range(65)], [200] * 64 + [429])
        self.wait_for(reads, "a value")
