"""A name server that never answers: a FIFO in place of a private /etc/hosts makes lookups hang."""

import contextlib
import os
import pathlib
import subprocess

from hosts import test_names
from plant_case import PATIENCE_SECONDS, PlantCase, own_network

setUpModule = test_names.setUpModule


class SlowNamesTest(PlantCase):
    def write_plant(self):
        self.hosts_file = test_names.PRIVATE[0] / "hosts"
        self.hosts_file.write_text(f"{own_network(self.folder)}9 panel\n")
        self.write_small_plant(
            "PROGRAM Line VAR Scans : DINT; END_VAR Scans := Scans + 1; END_PROGRAM",
            'period = "100ms"\n[[controller.segment]]\naddress = "panel:4200"\ncouplers = "1/1"\n',
        )

    def test_a_stop_does_not_wait_for_a_couplers_name(self):
        self.up()
        self.run_vplc("deploy", self.plant)
        os.mkfifo(self.folder / "hosts")
        subprocess.run(["mount", "--bind", self.folder / "hosts", "/etc/hosts"], check=True)
        try:
            self.run_vplc("stop", self.plant, "line")
        finally:
            subprocess.run(["umount", "--lazy", "/etc/hosts"], check=True)
        self.wait_for_state("stopped")

    def test_a_host_that_is_shut_down_waits_for_no_name_and_keeps_its_status(self):
        self.rewrite_plant(self.plant.read_text().replace("panel:", "spare:"))
        hosts = [self.start("host", self.plant, f"host{i}", "--shutdown-status", "4",
                            log_name="hosts.log") for i in (1, 2, 3)]
        self.wait_for_hosts()
        self.primary_of("line")
        fifo = self.folder / "hosts"
        os.mkfifo(fifo)
        subprocess.run(["mount", "--bind", fifo, "/etc/hosts"], check=True)
        try:
            def is_looking(host):
                tasks = pathlib.Path(f"/proc/{host.pid}/task").glob("*/wchan")
                with contextlib.suppress(OSError):
                    return any(task.read_text() == "wait_for_partner" for task in tasks)

            self.wait_for(lambda: all(map(is_looking, hosts)), "look-ups that hang")
            self.run_vplc("shutdown", self.plant)
            self.assertEqual([host.wait(PATIENCE_SECONDS) for host in hosts], [4, 4, 4])
        finally:
            subprocess.run(["umount", "--lazy", "/etc/hosts"], check=True)
        self.assertNotIn("hangs", (self.folder / "hosts.log").read_text())
