"""Has the program that $VPLC names write the folder of its release. See README.md."""

import json
import os
import shutil
import signal
import unittest

from release_case import ETCD_IP, HERE, HOSTS, LAST_WRITE, NETWORK, WRITTEN, ReleaseCase, ask_etcd
from with_etcd import WithEtcd

PADDING = "// This makes the revision large enough to be compressed.\n" * 5000


class StoreRelease(WithEtcd, ReleaseCase):
    def runTest(self) -> None:
        self.version = self.run_vplc("--version").stdout.split()[1]
        self.kept = HERE / self.version
        self.kept.mkdir()
        self.stop_cleanly()
        self.crash()
        if self.version >= "0.6.0":
            shutil.copy(self.folder / "keys" / "plant.id", self.kept)
        shutil.rmtree(self.folder / "data")
        for host in HOSTS if self.version >= "0.7.0" else ():
            self.run_vplc("format", self.plant, host)
        self.deploy_and_record()
        if self.version >= "0.5.0":
            self.keep_plant("plant", deploys=0)
            self.keep_plant("plant-deployed", deploys=2)
            self.keep_plant_with_etcd()

    def keep_logs(self, name: str) -> None:
        for host in HOSTS:
            (self.kept / name / host).mkdir(parents=True)
            shutil.copy(self.folder / "data" / host / "retained.log", self.kept / name / host)

    def stop_cleanly(self) -> None:
        plant = self.up()
        self.write(WRITTEN | {"Passing": "7"})
        self.run_vplc("backup", self.plant, "line", self.kept / "backup.st")
        self.assertEqual(self.interrupt(plant), 0)
        self.keep_logs("stopped")

    def crash(self) -> None:
        self.start("field", self.plant, "field")
        for host in HOSTS:
            self.start("host", self.plant, host)
        self.wait_until_whole()
        processes = self.processes()
        self.write(LAST_WRITE)
        for pid in processes:
            os.kill(pid, signal.SIGKILL)
        self.wait_for(lambda: not self.processes(), "the crash")
        self.keep_logs("crashed")

    def keep_from_data(self, *names: str) -> None:
        for host in HOSTS:
            for name in names:
                path = self.folder / "data" / host / name
                copy = shutil.copytree if path.is_dir() else shutil.copy
                copy(path, self.kept / "deployed" / host / name)

    def deploy_and_record(self) -> None:
        recording = self.kept / "recording"
        plant = self.up("--record", recording)
        self.write(WRITTEN)
        self.deploy(2)
        if self.version != "0.1.0":  # It can neither add a coupler nor compress.
            added = f'[[controller.segment]]\naddress = "{NETWORK}10:4200"\ncouplers = ["1/1"]\n'
            self.rewrite_plant(self.plant.read_text() + added)
            self.deploy(3)
            self.deploy(4, PADDING)
        if self.version >= "0.4.0":
            self.issue_tokens()
            self.run_vplc("backup", self.plant, "--all", self.kept / "whole")
            self.keep_listings(self.kept)
        self.assertEqual(self.interrupt(plant), 0)
        self.keep_logs("deployed")
        if self.version >= "0.4.0":
            self.keep_from_data("history", "tokens.json")
        shutil.copytree(self.folder / "revisions", self.kept / "revisions")
        replay = self.run_vplc("replay", self.plant, "line", recording)
        (self.kept / "replay.txt").write_text(replay.stdout)
        (self.kept / "trace.csv").write_text(self.run_vplc("trace", recording).stdout)

    def keep_plant(self, name: str, deploys: int, first_lines: str = "") -> None:
        """Keeps every file of a plant whose operator stopped the line, and then the processes."""
        for path in self.folder.iterdir():
            if not path.name.startswith("etcd"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.write_plant()
        locking = "{ inputs = 2, outputs = 2, stay_safe = true }"
        self.rewrite_plant(first_lines + self.plant.read_text().replace('"2/2"', locking))
        plant = self.up()
        # The ledger remembers fewer changes than this.
        for value in range(500):
            self.write({"Setpoint": str(value)})
        self.write(WRITTEN)
        for edition in range(2, 2 + deploys):
            self.deploy(edition)
        self.issue_tokens()
        self.run_vplc("stop", self.plant, "line")
        self.run_vplc("coupler", self.plant, "line", "c0", "reset")
        self.keep_listings(self.folder)
        self.assertEqual(self.interrupt(plant), 0)
        rebuilt = shutil.ignore_patterns("logs", "errors.log", "etcd*", "*.so", "*.lock")
        shutil.copytree(self.folder, self.kept / name, ignore=rebuilt)

    def keep_plant_with_etcd(self) -> None:
        line = self.place_etcd(ETCD_IP)
        self.start_etcd()
        self.keep_plant("plant-etcd", deploys=2, first_lines=line)
        everything = ask_etcd("range", {"key": "AA==", "range_end": "AA=="})["kvs"]
        lasting = {each["key"]: each.get("value", "") for each in everything if "lease" not in each}
        (self.kept / "etcd.json").write_text(json.dumps(lasting, indent=0) + "\n")


if __name__ == "__main__":
    unittest.main()
