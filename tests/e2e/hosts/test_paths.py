"""Which paths the hosts of a plant with two networks test."""

import re
import subprocess

from paths_case import PathsCase


class PathsTest(PathsCase):
    def test_a_firewall_of_the_listed_ports_hides_no_path(self):
        self.start_behind_firewall("ct state established accept;")
        self.wait_for(lambda: self.metric("host_paths_up") == 18, "every path")

    def test_a_firewall_that_lets_in_no_replies_is_an_alarm(self):
        def alarms():
            return str([each.get("alarms") for each in self.status()["hosts"].values()])

        self.start_behind_firewall("")
        self.wait_for(lambda: re.search(r"cannot test its paths to host.*segment", alarms()),
                      "the alarm")
        subprocess.run(["nft", "flush table ip wall"], check=True)
        self.wait_for(lambda: "cannot test" not in alarms(), "its end")

    def test_a_host_keeps_both_beside_a_segment_with_one_port(self):
        self.rewrite_plant(self.plant.read_text().replace('9:4200"', '3:4200", one_port = true'))
        self.up()
        self.let_paths_be_tested()
        self.wait_for(lambda: self.metric("host_paths_up") == 12, "every path between hosts")
