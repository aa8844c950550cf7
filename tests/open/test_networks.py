"""Open bugs of plants with two networks."""

from known_bug import known_bug
from paths_case import PathsCase


class NetworksTest(PathsCase):
    def test_a_firewall_of_the_listed_ports_hides_no_path(self):
        self.start_behind_firewall()
        with known_bug("firewall-hides-a-dead-network", "paths"):
            self.assertEqual(self.metric("host_paths_up"), 18, "paths")
