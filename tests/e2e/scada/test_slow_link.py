"""A subscriber behind a link that needs seconds for the first sample."""

import contextlib
import os
import select
import socket
import subprocess
import threading
import time

from plant_case import PlantCase
from scada_case import addresses_of

PROGRAM = """PROGRAM Line VAR Count : DINT; Table : ARRAY[1..60000] OF INT; END_VAR
Count := Count + 1;
END_PROGRAM
"""
BYTES_PER_SECOND = 30_000


def carry(client, address):
    with contextlib.suppress(OSError), client, socket.create_connection(address) as host:
        while data := (source := select.select([client, host], [], [])[0][0]).recv(3000):
            (host if source is client else client).sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)


def serve(server, address):
    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=carry, args=(server.accept()[0], address), daemon=True).start()


class SlowLinkTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, 'period = "50ms"\n')

    def subscribe(self, *names):
        """Gives a function that tells whether a good count has come."""
        self.up()
        for address in addresses_of(self.plant).values():
            ip = address.split(":")[0]
            server = self.enterContext(socket.create_server((ip, 4190)))
            threading.Thread(target=serve, args=(server, (ip, 4100)), daemon=True).start()
        far = self.plant.with_name("far.toml")
        far.write_text(self.plant.read_text().replace(":4100", ":4190"))
        output = self.folder / "values"
        with output.open("w") as file:
            process = self.enterContext(subprocess.Popen(
                [os.environ["VPLC"], "subscribe", far, "line.Count", *names], stdout=file))
        self.addCleanup(process.kill)
        return lambda: any("line.Count" in line and not line.endswith("stale")
                           for line in output.read_text().split("\n")[:-1])

    def test_values_turn_good_once_the_first_sample_is_through(self):
        self.wait_for(self.subscribe("line.Table"), "a good value")

    def test_values_turn_good_once_the_names_are_through(self):
        is_good = self.subscribe(*(f"line.Table[{'0' * 200}{at}]" for at in range(1, 400)))
        goal = self.read("line", "Count") + 200
        self.wait_for(lambda: self.read("line", "Count") > goal, "time for the first sample")
        self.assertTrue(is_good(), "only stale values came")

    def test_a_stream_outlasts_the_next_look_at_the_description(self):
        names = (f"line.Table[{at}]" for at in range(1, 4000))
        self.wait_for(self.subscribe("line.Table", *names), "a good value")
