"""The open bug of a plant that is rebuilt from its backup."""

import shutil

from known_bug import known_bug
from plant_case import PlantCase, own_network

HOSTS = "abcde"


class RelocatedTest(PlantCase):
    def describe(self, seats):
        hosts = "".join(
            f'[[host]]\nname = "{name}"\naddress = "{own_network(self.folder)}{number}:4100"\n'
            for number, name in enumerate(HOSTS, 1))
        line = '[[controller]]\nname = "line"\nprogram = "line.st"\nperiod = "200ms"\n'
        self.rewrite_plant(f"{hosts}{line}hosts = {list(seats)}\n")

    def write_plant(self):
        (self.folder / "line.st").write_text("PROGRAM P VAR RETAIN W : DINT; END_VAR ; END_PROGRAM")
        self.describe("abc")
        self.run_vplc("check", self.plant)
        # Only a plant of 0.7.0 relocates, until its upgrade is committed.
        (self.folder / "keys/plant.id").write_text("ab" * 16)
        self.run_vplc("deploy", self.plant, "--stopped")

    def until_done(self, command, *words):
        self.wait_for(lambda: self.try_vplc(command, self.plant, *words).returncode == 0, command)

    def test_one_that_was_stopped_for_the_backup_is_not_lost(self):
        hosts = [self.start("host", self.plant, name) for name in HOSTS]
        self.wait_until_whole()
        self.until_done("deploy")
        self.until_done("stop", "line")
        self.describe("ade")
        self.until_done("deploy", "--accept-loss")
        self.wait_for_state("lost")
        self.until_done("resume", "--lost")
        self.until_done("start", "line")
        self.wait_until_whole()
        self.until_done("stop", "line")
        self.until_done("backup", "--all", self.folder / "backup")
        for host in hosts:
            host.kill()
            host.wait()
        for folder in "data", "revisions":
            shutil.rmtree(self.folder / folder)
        shutil.copytree(self.folder / "backup", self.folder, dirs_exist_ok=True)
        for name in HOSTS:
            self.run_vplc("format", self.plant, name)
            self.start("host", self.plant, name)
        self.wait_for_hosts()
        states = [None]
        self.wait_for(lambda: states.append(self.status()["controllers"]["line"]["state"])
                      or states[-1] in ("lost", "stopped", "protected"), "the start")
        with known_bug("rebuild-loses-a-relocated-controller", "lost"):
            self.assertNotEqual(states[-1], "lost")
