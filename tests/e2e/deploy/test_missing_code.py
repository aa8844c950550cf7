"""Hosts with no gcc lack the code of a program, as they can after an upgrade."""

import os
import shutil
from unittest import mock

from deploy import test_behind


class MissingCodeTest(test_behind.AlarmCase):
    def start_without_one_code(self):
        min(self.folder.glob("revisions/code/*")).unlink()
        shutil.rmtree(self.folder / "cache")
        with mock.patch.dict(os.environ, PATH=str(self.folder / "nothing")):
            self.start("field", self.plant, "field")
            for name in self.hosts:
                self.start("host", self.plant, name)
        for name in self.hosts:
            self.wait_for_alarm(name, "so it needs gcc")

    def test_hosts_with_no_code_at_all_serve_and_take_a_deploy(self):
        self.run_vplc("deploy", self.plant, "--stopped")
        self.start_without_one_code()
        self.run_vplc("deploy", self.plant)
        self.wait_until_whole()

    def test_it_keeps_only_its_own_controller_off_until_a_deploy(self):
        self.lines = {"other": {"port": 2}} | self.lines
        self.describe()
        self.rewrite_plant(self.plant.read_text().replace("counter.st", "other.st", 1))
        (self.folder / "other.st").write_text(test_behind.GOOD.replace("+ 1", "+ 2"))
        self.run_vplc("deploy", self.plant, "--stopped")
        self.start_without_one_code()

        def running():
            return sum(bool(each["primary"]) for each in self.status()["controllers"].values())

        self.wait_for(lambda: running() == 1, "the controller that has its code")
        self.run_vplc("deploy", self.plant)
        self.wait_until_whole()
