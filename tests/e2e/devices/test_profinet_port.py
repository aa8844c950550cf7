"""UDP port 34964 is among those that Linux hands out, and vplc leaves it to PROFINET."""

import pathlib
import subprocess

from plant_case import VPLC, PlantCase, own_network
from stock_line import Machine

PROFINET_PORT = 34964
# Each socket that might take the port does so in about one start of three.
STARTS = 15


class FewFreePorts(PlantCase):
    size = ["--io", "profinet", "--hosts", "3", "--controllers", "50ms=1", "--couplers", "1"]

    def starts(self, count_of_ports, ready, *words):
        """Yields the table of UDP sockets after each start."""
        machine = Machine(self)
        subprocess.run([*machine.enter, "tee", "/proc/sys/net/ipv4/ip_local_port_range"], text=True,
                       input=f"{PROFINET_PORT} {PROFINET_PORT + count_of_ports - 1}",
                       capture_output=True, check=True)
        for number in range(STARTS):
            log = self.folder / f"{number}.log"
            process = self.start(*machine.enter[1:], VPLC, *words, program=machine.enter[0],
                                 log_name=log.name)
            self.wait_for(lambda: ready in log.read_text() or process.poll() is not None, ready)
            self.assertIsNone(process.poll(), log.read_text())
            yield pathlib.Path(f"/proc/{machine.holder.pid}/net/udp").read_text()
            process.kill()
            process.wait()

    def test_simulated_stations_get_it(self):
        for table in self.starts(2, "The devices are ready", "devices", self.plant):
            self.assertIn(f":{PROFINET_PORT:04X} ", table)

    def test_a_host_on_two_networks_leaves_it_free(self):
        self.write_small_plant("PROGRAM Line END_PROGRAM", 'period = "50ms"\n')
        self.rewrite_plant(f'networks = ["{own_network(self.folder)}0/24", "127.255.0.0/24"]\n'
                           + self.plant.read_text())
        self.format_once(self.plant, "host1")
        for table in self.starts(4, "event=started", "host", self.plant, "host1"):
            self.assertNotIn(f":{PROFINET_PORT:04X} ", table)
