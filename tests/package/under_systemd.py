"""The packaged services have the rights and folders that they need, and upgrade with no stop."""

import json
import os
import re
import shutil
import subprocess
import unittest

from containers import Containers
from three_machines import DEVICE_IP, PLANT, ROOT

# An adapter that the hosts drive, a device behind a field on `d`, and a tag for SCADA.
MORE = f"""
[[controller]]
name = "adapter"
period = "100ms"
program = "echo.st"
[[controller.device]]
inputs = 4
outputs = 8
watchdog = "5s"
[controller.device.enip]
address = "{DEVICE_IP}:44818"
originator = "10.0.0.200"
input_assembly = 100
output_assembly = 150
config_assembly = 151

[[controller]]
name = "behind"
period = "100ms"
program = "echo.st"
after_power_loss = "restart"
[[controller.segment]]
address = "10.0.0.14:4200"
[[controller.segment.couplers]]
watchdog = "5s"
own_watchdog = "60s"
[controller.segment.couplers.modbus]
address = "{DEVICE_IP}:503"
write = {{ table = "holding_registers", first = 0, count = 2, word_order = "low_first" }}
watchdog_register = "none"

[[expose]]
tag = "behind.Wanted"
writable = true
"""
ECHO = """PROGRAM Echo VAR Out AT %QD0 : DINT; END_VAR VAR RETAIN Wanted : DINT := 7; END_VAR
Out := Wanted;
END_PROGRAM
"""
DENIAL = ".*(?:not_granted|ermission denied|not permitted|Read-only|Main process exited).*"
GET = """import ssl, sys, urllib.request
request = urllib.request.Request(sys.argv[1], headers={"Authorization": "Bearer " + sys.argv[2]})
tls = ssl.create_default_context(cadata=sys.argv[3])
print(urllib.request.urlopen(request, timeout=30, context=tls).read().decode())
"""


class Installed(Containers):
    def install(self):
        for step in ("1. Install", "2. Write the plant", "3. Set up each machine",
                     "4. Run it, and change it"):
            self.follow(step)

    def start_mock(self, script, *words):
        """Gives a function for the last number that it has been sent. `sent` has them all."""
        _, events = self.start_device_program(*self.cabinet.enter, "/usr/bin/python3", "-u",
                                              ROOT / "tests/e2e" / script, DEVICE_IP, *words)
        self.sent[script] = lambda: [each["count"] for each in events() if "count" in each]
        return lambda: [0, *self.sent[script]()][-1]

    def add_devices_and_a_field(self):
        self.sent = {}
        self.adapter = self.start_mock("enip_adapter.py")
        self.behind = self.start_mock("modbus_device.py", "503", "0")
        self.servers["a"].sh(f"echo '{MORE}' >> {PLANT}; echo '{ECHO}' > /var/lib/vplc/echo.st")
        self.run_vplc("deploy", PLANT)
        self.controllers = ["conveyor", "adapter", "behind"]
        self.servers["a"].sh("tar -C /var/lib/vplc --exclude=./data --exclude=./cache "
                             "-cf /media/usb/plant.tar .")
        self.add_server("d").sh("apt install /media/usb/vplc_*.deb;"
                                "tar -C /var/lib/vplc -xf /media/usb/plant.tar;"
                                f"vplc setup {PLANT} field")
        self.wait_for(lambda: self.adapter() == self.behind() == 7, "both devices")

    def assert_nothing_is_denied(self):
        self.wait_until_whole()
        self.wait_for(lambda: not any(each["alarms"] for each in self.status()["hosts"].values()),
                      "all alarms to end")
        for server in self.servers.values():
            denials = re.findall(DENIAL, server.journal())
            # A machine that may not raise these limits cannot let its containers do so.
            if server.sh("ulimit -l unlimited -r 70", (0, 1)).returncode:
                denials = [each for each in denials if not re.search("memlock|rtprio", each)]
            self.assertEqual(denials, [])


class UnderSystemd(Installed):
    def key(self, name):
        return self.servers["a"].sh(f"cat /var/lib/vplc/keys/{name}").stdout.strip()

    def at_desk(self, *words):
        return subprocess.run([*self.cabinet.enter, *words], capture_output=True, text=True,
                              env={"PYTHONPATH": ROOT / "tests/opcua"})

    def get(self, path):
        found = []
        words = (f"https://10.0.0.11:4100{path}", self.key("read.token"), self.key("api.crt"))
        self.wait_for(lambda: found.append(self.at_desk("/usr/bin/python3", "-c", GET, *words))
                      or found[-1].returncode == 0, path)
        return found[-1].stdout

    def write_by_opc_ua(self):
        d = self.servers["d"]
        ((_, commands),) = self.blocks_under("Set it up", "opc-ua.md")
        d.sh("cd /media/usb; cp /var/lib/vplc/keys/{read.token,api.crt} .\n"
             + commands.replace("10.0.0.21", "10.0.0.14"))
        self.run_vplc("token", PLANT, "issue scada --write 'behind.*' --file /var/lib/vplc/keys/ua")
        client = (ROOT / ".cache/asyncua/bin/python", "-B", ROOT / "tests/package/scada.py",
                  self.folder, "10.0.0.14:4840", self.key("ua"), "behind.Wanted")
        # While the server starts, its own certificate passes through the folder of rejected ones.
        self.wait_for(lambda: "it listens at" in d.journal(), "the server")
        self.wait_for(lambda: self.at_desk(*client).returncode
                      and d.sh("ls /var/lib/vplc-opcua/pki/rejected", (0, 2)).stdout, "a refusal")
        d.sh("cd /var/lib/vplc-opcua/pki; mv rejected/* trusted/certs")
        self.wait_for(lambda: self.at_desk(*client).returncode == 0, "a write")
        self.wait_for(lambda: self.behind() > 7, "the written value")

    def view_a_capture(self):
        self.assertIn("<html", self.get("/"))
        kept = self.run_vplc("capture", PLANT, "conveyor --keep").stdout.strip()
        for query in ("", f"?saved={kept}"):
            page = json.loads(self.get(f"/v1/host/controllers/conveyor/program{query}"))
            self.assertEqual(page["unit"], "Conveyor")
            self.assertIn("Barrier", json.dumps(page["items"]))
        self.assertIn("conveyor", self.servers["a"].sh("ls /var/lib/vplc/data/a/captures").stdout)

    def test_from_the_install_to_a_power_cut(self):
        self.install()
        self.servers["c"].die()
        self.wait_for_motor()
        self.add_server("c")
        self.follow("Replacing a dead machine")
        self.add_devices_and_a_field()
        self.write_by_opc_ua()
        self.view_a_capture()
        self.assert_nothing_is_denied()

        primary = self.primary_of("adapter")
        self.run_vplc("drain", PLANT, primary)
        self.servers[primary].cut_power()
        self.servers[primary].boot()
        self.run_vplc("write", PLANT, "adapter Wanted 9")
        self.wait_for(lambda: self.adapter() == 9, "outputs from another host")
        self.run_vplc("drain", PLANT, primary, "--undo")

        self.switch.ip("link set eth0 down")
        self.run_vplc("write", PLANT, "behind Wanted 100")
        self.wait_for(lambda: self.read("behind", "Out") == 100, "scans on the second network")
        self.switch.ip("link set eth0 up")
        self.wait_for_motor()

        for server in self.servers.values():
            server.cut_power()
        for server in self.servers.values():
            server.boot()
        self.wait_for_state("protected", ["behind"])
        self.wait_for_state("lost", ["conveyor", "adapter"])
        self.run_vplc("resume", PLANT, "--lost")
        self.assertEqual([self.read(name, "Wanted") for name in ("adapter", "behind")], [9, 100])
        self.servers["a"].sh("sed -i 's/:= Wanted/:= Wanted + 1/' /var/lib/vplc/echo.st")
        self.run_vplc("deploy", PLANT)
        self.wait_for(lambda: (self.adapter(), self.behind()) == (10, 101), "the new program")
        self.servers["d"].sh("systemctl is-active vplc-opcua")
        self.assert_nothing_is_denied()


class Upgrade(Installed):
    """It begins with the package that $EARLIER names. The field on `d` keeps that."""

    def fill_stick(self):
        (self.folder / "usb/new").mkdir()
        shutil.copy(os.environ["PACKAGES"].split(":")[0], self.folder / "usb/new")
        shutil.copy(os.environ["EARLIER"], self.folder / "usb")

    def write_to_both(self):
        self.wanted += 1
        for controller in ("adapter", "behind"):
            self.run_vplc("write", PLANT, controller, "Wanted", self.wanted)
        self.wait_for(lambda: self.adapter() == self.behind() == self.wanted, "both devices")

    def roll(self, package, names):
        """As docs/upgrading.md has it, with each command given on the server itself."""
        for name in names:
            server = self.servers[name]
            drain = f"runuser -u vplc -- vplc drain {PLANT} {name}"
            server.sh(drain)
            self.write_to_both()
            server.sh(f"apt install --allow-downgrades {package}")
            server.sh(f"systemctl restart vplc-host@{name}")
            server.sh(f"{drain} --undo")
            self.wait_until_whole()
            self.write_to_both()

    def test_forward_back_forward_and_the_commit(self):
        self.install()
        self.add_devices_and_a_field()
        self.wait_until_whole()
        self.wanted = 7
        self.roll("/media/usb/new/vplc_*.deb", "ab")
        said = self.run_vplc("upgrade", PLANT, "--commit", statuses=(1,))
        self.assertIn("c runs an earlier release", said.stdout + said.stderr)
        self.roll("/media/usb/vplc_*.deb", "ba")
        self.roll("/media/usb/new/vplc_*.deb", "abc")
        self.assertIn("no way back", self.run_vplc("upgrade", PLANT, "--commit").stdout)
        self.write_to_both()
        self.run_vplc("deploy", PLANT)
        self.assertNotIn("level 0.7", self.run_vplc("upgrade", PLANT).stdout)
        self.write_to_both()

        # `Run` is not retained, so a controller that had started again would have lost it.
        self.assertEqual(self.run_vplc("read", PLANT, "conveyor Run").stdout, "TRUE\n")
        for device, sent in self.sent.items():
            self.assertEqual(sent(), sorted(sent()), device)
        self.assert_nothing_is_denied()


if __name__ == "__main__":
    unittest.main()
