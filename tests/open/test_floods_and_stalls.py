"""Open bugs of clients that meet a flood or a stall."""

from calls.test_flood import FloodCase
from known_bug import known_bug


class SharedAddressTest(FloodCase):
    def test_a_client_at_the_floods_address_does_not_wait_for_all_of_it(self):
        with known_bug("flood-without-token-slows-api", "behind the flood"):
            self.assertTrue(all(self.gets_ahead("77") for _ in range(3)), "it is behind the flood")
