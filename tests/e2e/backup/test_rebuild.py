"""A whole plant's backup and its keys are all that new machines need."""

import os
import shutil
from unittest import mock

from deploy.test_behind import AlarmCase


class RebuildTest(AlarmCase):
    def back_up_and_lose_everything(self, meanwhile=lambda: None):
        self.start_apart()
        self.wait_until_whole()
        meanwhile()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        backup = self.folder / "new" / "site"
        self.run_vplc("backup", self.plant, "--all", backup)
        self.stop_hosts()
        self.interrupt(self.field)
        shutil.copytree(self.plant.parent / "keys", backup / "keys")
        (self.folder / "counter.st").unlink()
        self.plant = backup / "plant.toml"

    def assert_rebuilds(self):
        self.start("field", self.plant, "field")
        self.start_hosts()

        def has_ended():
            return any(process.poll() for process in self.servers.values())

        self.wait_for(lambda: has_ended() or self.status()["controllers"]["steady"]["primary"],
                      "its start")
        self.assertFalse(has_ended(), self.last_words())
        self.run_vplc("restore", self.plant, "--all", self.plant.parent)
        self.assertEqual(self.read("steady", "Setpoint"), 4711)

    def test_hosts_need_no_compiler(self):
        self.deploy("--stopped")
        self.back_up_and_lose_everything()
        with mock.patch.dict(os.environ, PATH=str(self.folder / "nothing")):
            self.assert_rebuilds()

    def test_only_a_controller_that_still_waited_for_its_start_begins_stopped(self):
        self.check_who_begins_stopped(lambda: None)

    def test_so_it_is_if_the_plant_is_given_other_addresses_first(self):
        def move():
            self.plant.write_text(self.plant.read_text().replace(":4100", ":4150"))
            self.assertIn("address of a", self.run_vplc("deploy", self.plant, "--stopped").stdout)

        self.check_who_begins_stopped(move)

    def check_who_begins_stopped(self, before_the_boot):
        self.lines["waiting"] = {"port": 2}
        self.describe()
        self.run_vplc("check", self.plant)

        def change_periods():
            for name, line in self.lines.items():
                self.run_vplc("stop", self.plant, name)
                line["period"] = "60ms"
            self.deploy("--rebalance")
            self.revive("steady")
            self.run_vplc("resume", self.plant, "waiting")

        self.back_up_and_lose_everything(change_periods)
        before_the_boot()
        self.assert_rebuilds()
        self.assertNotIn("operator", self.status_of("steady").get("halts", []))
        self.assertIn("operator", self.status_of("waiting")["halts"])

    def test_a_folder_gets_all_its_files_back_whatever_this_machine_has(self):
        source = self.folder / "source"
        source.mkdir()
        shutil.copy(self.folder / "counter.st", source)
        odd = source / os.fsdecode(b"F\xfcller.st")
        odd.write_text("VAR_GLOBAL Extra : INT := 7; END_VAR\n")
        self.rewrite_plant(self.plant.read_text().replace('"counter.st"', '"source"'))
        self.start_apart()
        self.wait_until_whole()
        self.run_vplc("deploy", self.plant)
        self.stop_hosts()
        self.interrupt(self.field)
        odd.unlink()
        self.back_up_and_lose_everything()
        shutil.rmtree(self.plant.parent / "revisions")
        self.assert_rebuilds()
        self.assertEqual(self.read("steady", "Extra"), 7)

    def test_a_program_from_outside_the_folder_is_found(self):
        text = self.plant.read_text().replace('"counter.st"', '"../counter.st"')
        self.plant = self.folder / "old" / "plant.toml"
        self.plant.parent.mkdir()
        self.plant.write_text(text)
        self.run_vplc("check", self.plant)
        self.back_up_and_lose_everything()
        self.assert_rebuilds()
