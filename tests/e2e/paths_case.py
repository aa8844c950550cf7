"""A small plant whose hosts test their paths on two networks."""

import subprocess

from plant_case import PlantCase
from two_networks import TwoNetworks

PROGRAM = "PROGRAM Line VAR Count AT %QD0 : UDINT; END_VAR Count := Count + 1; END_PROGRAM"
FIREWALL = """table ip wall { chain input { type filter hook input priority 0;
%s udp dport != { 9, 4100-4102, 4200 } drop; }; }"""


class PathsCase(TwoNetworks, PlantCase):
    def write_plant(self):
        segment = f'segment = {{ address = "{self.prefix("a")}9:4200", couplers = ["0/4"] }}\n'
        self.write_small_plant(PROGRAM, 'period = "100ms"\n' + segment)
        self.describe_networks()

    def let_paths_be_tested(self):
        goal = self.status_of("line")["cycle"] + 80
        self.wait_for(lambda: self.status_of("line")["cycle"] > goal, "some rounds of tests")

    def start_behind_firewall(self, first_rules):
        subprocess.run(["nft", FIREWALL % first_rules], check=True)
        self.addCleanup(subprocess.run, ["nft", "delete table ip wall"], check=True)
        self.up()
