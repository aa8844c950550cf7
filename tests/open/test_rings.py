"""The open bugs of controllers that wait for each other."""

from known_bug import known_bug
from ring_case import RingCase


class RingTest(RingCase):
    def test_every_value_comes_from_a_scan_though_all_have_news(self):
        self.restart_ring("cell", "line")
        with known_bug("ring-passes-on-a-rehearsed-value", "values"):
            self.assertEqual(self.total("Changes"), 2, "values")
