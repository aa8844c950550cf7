"""Has the program that $VPLC names write the folder of its release. See README.md."""

import os
import shutil
import signal
import unittest

from release_case import HERE, HOSTS, LAST_WRITE, NETWORK, WRITTEN, ReleaseCase

PADDING = "// This makes the revision large enough to be compressed.\n" * 5000


class StoreRelease(ReleaseCase):
    def runTest(self) -> None:
        self.version = self.run_vplc("--version").stdout.split()[1]
        self.kept = HERE / self.version
        self.kept.mkdir()
        self.stop_cleanly()
        self.crash()
        shutil.rmtree(self.folder / "data")
        self.deploy_and_record()

    def write(self, values: dict[str, str]) -> None:
        for tag, value in values.items():
            self.run_vplc("write", self.plant, "line", tag, "--", value)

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

    def deploy(self, edition: int, padding: str = "") -> None:
        text = (HERE / "line.st").read_text().replace("INT := 1;", f"INT := {edition};")
        (self.folder / "line.st").write_text(text + padding)
        self.run_vplc("deploy", self.plant)
        self.wait_until_whole()

    def keep_tokens_and_backup(self) -> None:
        for name in ("kept", "revoked"):
            rights = ["--write", "line.*", "--file", self.folder / name]
            self.run_vplc("token", self.plant, "issue", name, *rights)
        self.run_vplc("token", self.plant, "revoke", "revoked")
        (self.kept / "tokens.txt").write_text(self.run_vplc("token", self.plant, "list").stdout)
        self.run_vplc("backup", self.plant, "--all", self.kept / "whole")
        events = self.run_vplc("events", self.plant, "--json").stdout
        (self.kept / "events.jsonl").write_text(events)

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
            self.keep_tokens_and_backup()
        self.assertEqual(self.interrupt(plant), 0)
        self.keep_logs("deployed")
        if self.version >= "0.4.0":
            self.keep_from_data("history", "tokens.json")
        shutil.copytree(self.folder / "revisions", self.kept / "revisions")
        replay = self.run_vplc("replay", self.plant, "line", recording)
        (self.kept / "replay.txt").write_text(replay.stdout)
        (self.kept / "trace.csv").write_text(self.run_vplc("trace", recording).stdout)


if __name__ == "__main__":
    unittest.main()
