"""A sample counts for as long as the period says that its controller really has."""

import http.client
import os
import signal
import subprocess
import threading
import time

from plant_case import PATIENCE_SECONDS, VPLC, PlantCase, own_network

PROGRAM = "PROGRAM Line VAR Scans : DINT; END_VAR Scans := Scans + 1; END_PROGRAM"
HOSTS = ("host1", "host2", "host3")


class ShorterPeriodTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, 'period = "3s"\n')

    def follow(self, stream):
        lines = []

        def read():
            try:
                for line in stream:
                    lines.append(line.decode())
            except (OSError, ValueError, http.client.HTTPException):
                pass

        threading.Thread(target=read, daemon=True).start()
        self.wait_for(lambda: any("Scans" in line and "stale" not in line for line in lines),
                      "a good value")
        return lines

    def test_a_stream_stays_good_through_the_change_and_then_goes_by_the_new_period(self):
        self.up()
        token = (self.folder / "keys/read.token").read_text().strip()
        link = http.client.HTTPConnection(own_network(self.folder) + "1", 4100, PATIENCE_SECONDS)
        headers = {"Authorization": f"Bearer {token}"}
        link.request("GET", "/v1/changes?tags=line.Scans", None, headers)
        command = subprocess.Popen([VPLC, "subscribe", self.plant, "line.Scans"],
                                   stdout=subprocess.PIPE)
        self.addCleanup(command.wait)
        self.addCleanup(command.kill)
        of_host, of_command = self.follow(link.getresponse()), self.follow(command.stdout)
        since = len(of_host)
        self.rewrite_plant(self.plant.read_text().replace('"3s"', '"50ms"'))
        self.run_vplc("deploy", self.plant)
        seen = len(of_command)
        self.wait_for(lambda: len(of_command) > seen + 10, "values at the new period")
        self.assertNotIn("stale", "".join(of_host[since:]))

        pids = [self.pid_of(host) for host in HOSTS]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            self.addCleanup(os.kill, pid, signal.SIGCONT)
        frozen = time.monotonic()
        self.wait_for(lambda: "stale" in of_command[-1], "a stale value")
        self.assertLess(time.monotonic() - frozen, 9, "three of the old periods")
