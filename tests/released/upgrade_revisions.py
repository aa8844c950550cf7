"""No command of the last release, and no recovery, changes a committed plant's level or rules."""

import shutil

from plant_case import VPLC
from two_releases import RELEASED, with_release
from upgrade_cases import HOSTS, LineCase
from with_etcd import WithEtcd


class CommittedCase(WithEtcd, LineCase):
    """The plant has the newest level, and the rules of the last release."""

    def prepare(self):
        self.rewrite_plant('name = "upgraded"\n' + self.place_etcd() + self.plant.read_text())
        (self.etcd,) = self.start_etcd()
        self.run_vplc("check", self.plant)

    def setUp(self):
        super().setUp()
        with with_release():
            self.deploy(2)
        self.restart_plant(VPLC)
        self.wait_until_whole()
        self.replace_etcd(lambda data: shutil.copytree(data, self.folder / "before-commit"))
        self.commit()

    def replace_etcd(self, change):
        self.etcd.terminate()
        self.etcd.wait()
        change(self.folder / "etcd0")
        (self.etcd,) = self.start_etcd()

    def deploy_stopped(self):
        def is_recorded():
            return self.try_vplc("deploy", self.plant, "--stopped").returncode != 1

        self.wait_for(is_recorded, "the signs of the hosts to end")

    def expect_rules(self, rules):
        said = self.upgrade()
        self.assertIn("The plant is at level 0.9", said)
        self.assertEqual("rules of 0.8" in said, rules == "0.8", said)


class OldCommands(CommittedCase):
    def test_only_their_stops_count(self):
        self.deploy(3)
        program = self.edition()
        self.end(*HOSTS, "field")
        with with_release():
            self.wait_for(lambda: self.try_vplc("deploy", self.plant, "--rollback", "--stopped")
                          .returncode != 1, "the rollback")
            self.run_vplc("stop", self.plant, "line", statuses=(1, 3))
        shutil.rmtree(self.folder / "data" / "host3" / "revisions")
        self.start_plant(VPLC)
        self.wait_for_state("stopped")
        for host in HOSTS:
            self.wait_for(lambda: "only its stops count" in str(self.status()["hosts"][host]), host)
        self.run_vplc("start", self.plant, "line")
        self.expect(starts=3, edition=3)
        self.assertEqual(self.edition(), program)
        self.assertIn("No changes", self.run_vplc("deploy", self.plant).stdout)
        self.wait_for(lambda: "cannot follow" not in str(self.status()), "the alarms to end")
        self.expect_rules("0.9")
        self.run_vplc("deploy", self.plant, "--rollback")
        self.expect(starts=3, edition=2)

    def test_an_old_field_comes_back_from_their_revision(self):
        self.mislead_an_old_field(then=lambda: None)

    def test_so_it_does_after_a_stop_of_this_release(self):
        self.mislead_an_old_field(
            then=lambda: self.run_vplc("stop", self.plant, "line", statuses=(1, 3)))

    def mislead_an_old_field(self, then):
        self.end(*HOSTS, "field")
        described = self.plant.read_text()
        self.rewrite_plant(described.replace("9:4200", "9:4300"))
        with with_release():
            self.deploy_stopped()
        self.rewrite_plant(described)
        self.launch(RELEASED, "field", "field")
        then()
        for host in HOSTS:
            self.launch(VPLC, host)
        self.wait_for_hosts()
        self.wait_for(lambda: self.try_vplc("start", self.plant, "line").returncode == 0,
                      "the start")
        self.expect(starts=3, edition=2)
        self.assertNotIn("silent_couplers", self.status_of("line"))
        for host in HOSTS:
            self.wait_for(lambda: "only its stops count" in str(self.status()["hosts"][host]), host)

    def test_a_pull_neither_takes_their_edit_nor_takes_it_away(self):
        self.deploy(3)
        self.end(*HOSTS, "field")
        desk = self.folder / "desk"
        shutil.copytree(self.folder / "keys", desk / "keys")
        for name in ("plant.toml", ".plant.toml.base", "line.st"):
            shutil.copy(self.folder / name, desk)
        running = (desk / "line.st").read_text()
        edited = running.replace("INT := 3;", "INT := 4;")
        (desk / "line.st").write_text(edited)
        with with_release():
            self.wait_for(lambda: self.try_vplc("deploy", desk / "plant.toml", "--stopped")
                          .returncode != 1, "the deploy")
        self.run_vplc("pull", self.plant)
        self.assertEqual((self.folder / "line.st").read_text(), running)
        self.deploy_stopped()
        self.run_vplc("pull", desk / "plant.toml")
        self.assertEqual((desk / "line.st").read_text(), edited)


class Recoveries(CommittedCase):
    def test_signing_and_lost_revisions_keep_the_rules(self):
        self.assertIn("Signed revision", self.run_vplc("deploy", self.plant, "--sign").stdout)
        self.end(*HOSTS, "field")
        self.replace_etcd(shutil.rmtree)
        self.deploy_stopped()
        self.start_plant(VPLC)
        self.expect(starts=3, edition=2)
        self.expect_rules("0.8")

    def test_etcd_from_before_the_commit_does_not_bring_the_old_rules_back(self):
        self.deploy(3)
        self.end(*HOSTS, "field")
        self.replace_etcd(lambda data: (shutil.rmtree(data),
                                        (self.folder / "before-commit").rename(data)))
        self.deploy_stopped()
        self.start_plant(VPLC)
        self.expect(starts=3, edition=3)
        self.expect_rules("0.9")

    def rebuild(self, formats_first):
        backup = self.folder / "backup"
        self.run_vplc("backup", self.plant, "--all", backup)
        self.end(*HOSTS, "field")
        self.replace_etcd(shutil.rmtree)
        shutil.rmtree(backup / "revisions")
        shutil.copytree(self.folder / "keys", backup / "keys")
        self.plant = backup / "plant.toml"
        if not formats_first:
            self.deploy_stopped()
        for host in HOSTS:
            self.run_vplc("format", self.plant, host)
        if formats_first:
            self.deploy_stopped()
        self.start_plant(VPLC)
        self.wait_until_whole()

    def test_a_rebuild_on_a_hosts_machine_does_not_bring_the_new_rules(self):
        self.rebuild(formats_first=True)
        self.expect_rules("0.8")

    def test_a_rebuild_at_a_desk_does_not_go_by_the_age_of_the_keys(self):
        self.deploy(3)
        self.rebuild(formats_first=False)
        self.expect_rules("0.9")
