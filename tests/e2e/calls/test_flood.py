"""One machine begins many handshakes, and has no token."""

import contextlib
import select
import socket
import ssl

from calls.test_order import OrderCase
from plant_case import PATIENCE_SECONDS, own_network


def first_words():
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl._create_unverified_context().wrap_bio(ssl.MemoryBIO(), sent).do_handshake()
    return sent.read()


class FloodCase(OrderCase):
    def setUp(self):
        super().setUp()
        self.make_tls_key()
        self.up()
        self.flooded = self.others()[0]

    def gets_ahead(self, machine):
        """Whether it is greeted before most of the handshakes that machine 77 began earlier."""
        host, hello = self.flooded, first_words()
        with contextlib.ExitStack() as links:
            def greet(own):
                link = links.enter_context(socket.create_connection(
                    (self.ip(host), 4100), PATIENCE_SECONDS,
                    (own_network(self.folder) + own, 0)))
                link.sendall(hello)
                return link

            thaw, flood = self.freeze(host), select.poll()
            for _ in range(200):
                flood.register(greet("77"), select.POLLIN)
            other = greet(machine)
            thaw()
            return other.recv(1) and len(flood.poll(0)) < 100


class FloodTest(FloodCase):
    def test_another_machine_does_not_wait_for_all_of_them(self):
        self.wait_for(lambda: self.gets_ahead("78"), "a turn for the other machine")
