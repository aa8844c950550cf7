"""Hosts that have no compiler run the code that a deploy has signed, and no other."""

import os
import pathlib
import re
import shutil
import signal
import subprocess
from unittest import mock

from deploy import test_deploy


class WithoutCompiler(test_deploy.DeployCase):
    def edit(self, version: int, variables: str = "", kind: str = "DINT") -> None:
        """Each version has code of its own."""
        super().edit(version, variables, kind)
        source = self.folder / "counter.st"
        source.write_text(source.read_text().replace("Ticks + 1", f"Ticks + {version}"))

    def start_bare(self, name: str) -> subprocess.Popen[bytes]:
        """With no gcc, and an empty cache of its own."""
        shutil.rmtree(self.folder / f"bare-{name}", ignore_errors=True)
        own = self.folder / f"bare-{name}.toml"
        own.write_text(f'cache = "bare-{name}"\n{self.plant.read_text()}')
        with mock.patch.dict(os.environ, PATH=str(self.folder / "nothing")):
            return self.start("host", own, name)

    def start_all(self) -> dict[str, subprocess.Popen[bytes]]:
        self.run_vplc("check", self.plant)
        self.deploy("--stopped")
        self.start("field", self.plant, "field1")
        hosts = {name: self.start_bare(name) for name in self.status()["hosts"]}
        self.wait_until_whole()
        return hosts

    def change_and_roll_back(self) -> None:
        self.assert_runs(1)
        for version in (2, 3, 4):
            self.edit(version)
            self.assertNotIn("warning", self.deploy())
            self.assert_runs(version)
        self.deploy("--rollback")
        self.assert_runs(3)


class FolderTest(WithoutCompiler):
    def parcels(self) -> set[pathlib.Path]:
        return set(self.folder.glob("revisions/code/*"))

    def assert_needs_gcc(self, name: str) -> None:
        shutil.rmtree(self.folder / "data", ignore_errors=True)
        self.installed = ()
        (self.folder / "errors.log").unlink(missing_ok=True)
        host = self.start_bare(name)
        if any(self.parcels()):
            self.wait_for(lambda: "so it needs gcc" in str(self.status()["hosts"][name]), "why")
            host.kill()
            host.wait()
        else:
            self.assertEqual(host.wait(), 1)
            self.assertIn("so it needs gcc", self.last_words())

    def test_the_code_stays_good_when_the_plant_gets_another_name(self) -> None:
        """One with no `name` has that of its folder."""
        self.run_vplc("check", self.plant)
        self.deploy("--stopped")
        text = re.sub(r"(?m)\A([^[]*?)^name = .*\n", r"\1", self.plant.read_text())
        self.rewrite_plant('name = "rebuilt"\n' + text)
        name = min(self.status()["hosts"])
        host = self.start_bare(name)
        self.wait_for(lambda: host.poll() or self.status()["hosts"][name]["up"], "its start")
        self.assertIsNone(host.poll())
        self.assertNotIn("needs gcc", str(self.status()["hosts"][name]))

    def test_they_follow_deploys_and_only_the_code_of_two_revisions_is_kept(self) -> None:
        self.start_all()
        self.change_and_roll_back()
        self.assertEqual(len(self.parcels()), 2)
        kept = self.folder / "data" / self.primary_of(self.name) / "revisions" / "code"
        self.assertEqual(len(list(kept.iterdir())), 2)

    def test_code_that_is_damaged_or_for_another_program_or_key_is_not_run(self) -> None:
        self.run_vplc("check", self.plant)
        name = next(iter(self.status()["hosts"]))
        self.assert_needs_gcc(name)
        self.deploy("--stopped")
        (first,) = self.parcels()
        self.edit(2)
        self.deploy("--stopped")
        (second,) = self.parcels() - {first}
        good = second.read_bytes()
        for bad in (first.read_bytes(), good[:-1] + bytes([good[-1] ^ 1]), good[:10]):
            second.write_bytes(bad)
            self.assert_needs_gcc(name)
        second.write_bytes(good)
        # Without the list of earlier keys, the old one is no longer trusted.
        for file in (self.folder / "keys" / "operate.token", *self.folder.glob("keys/revisions*")):
            file.unlink()
        self.run_vplc("check", self.plant)
        self.assert_needs_gcc(name)

        # It signs the code anew, although it changes nothing.
        self.start_all()
        self.assert_runs(2)


class EtcdTest(WithoutCompiler, test_deploy.EtcdCase):
    def test_they_follow_deploys_and_restart_while_etcd_is_down(self) -> None:
        members = self.start_etcd()
        hosts = self.start_all()
        self.change_and_roll_back()
        name = self.primary_of(self.name, seat=0)
        self.wait_for_state("protected")
        for process in (*members, hosts[name]):
            process.send_signal(signal.SIGKILL)
            process.wait()
        self.start_bare(name)
        self.wait_until_whole()
        self.assertEqual(self.primary_of(self.name, seat=0), name)
        self.assert_runs(3)
