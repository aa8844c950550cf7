"""Which paths the hosts of a plant with two networks test."""

from paths_case import PathsCase


class PathsTest(PathsCase):
    def test_a_firewall_of_the_listed_ports_hides_no_path_between_hosts(self):
        self.start_behind_firewall()
        self.wait_for(lambda: self.metric("host_paths_up") >= 12, "every path between hosts")

    def test_a_host_keeps_both_beside_a_segment_with_one_port(self):
        self.rewrite_plant(self.plant.read_text().replace('9:4200"', '3:4200", one_port = true'))
        self.up()
        self.let_paths_be_tested()
        self.wait_for(lambda: self.metric("host_paths_up") == 12, "every path between hosts")
