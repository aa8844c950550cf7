"""The broker has a name, and the name server of this process and its children never answers."""

import ctypes
import socket
import subprocess

import test_sparkplug
from plant_case import PATIENCE_SECONDS

CLONE_NEWNS = 0x20000


class SilentNameServerTest(test_sparkplug.SparkplugCase):
    def tearDown(self):
        """There is no SCADA system to check."""

    def test_it_is_an_alarm_and_delays_no_stop(self):
        if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
            self.skipTest("it needs a mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        ip = self.network + "53"
        self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind((ip, 53))
        # A look-up takes longer than the test waits.
        for name, text in (("resolv.conf", f"nameserver {ip}\noptions timeout:30 attempts:5\n"),
                           ("nsswitch.conf", "passwd: files\nhosts: dns\n")):
            (self.folder / name).write_text(text)
            subprocess.run(["mount", "--bind", self.folder / name, f"/etc/{name}"], check=True)
        self.plant.write_text(self.plant.read_text().replace(f"{self.network}8:", "broker.test:"))
        host = self.start("host", self.plant, "host1")
        self.wait_for(lambda: "no name server answers" in self.logs(), "an alarm")
        host.terminate()
        self.assertEqual(host.wait(PATIENCE_SECONDS), 0)
