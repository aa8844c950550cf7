"""Open bugs of plants with two networks."""

from known_bug import known_bug
from paths_case import PathsCase


class NetworksTest(PathsCase):
    def test_a_firewall_that_tracks_nothing_hides_no_path(self):
        self.start_behind_firewall(replies="")
        with known_bug("firewall-hides-a-dead-network", "paths"):
            self.assertEqual(self.metric("host_paths_up"), 18, "paths")
