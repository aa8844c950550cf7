"""A host uses no data folder but its own, and no revision but its plant's."""

import shutil

from plant_case import own_network
from reshape import test_reshape


class DataFolderTest(test_reshape.ReshapeCase):
    def write_plant(self):
        super().write_plant()
        self.hosts = {"a": 1}
        self.lines["steady"]["standbys"] = 0
        self.describe()
        self.data = self.folder / "data" / "a"

    def run_host(self, action, *options):
        host = self.start("host", self.plant, "a", *options)
        self.wait_for_hosts()
        action()
        self.interrupt(host)

    def alarms(self):
        return str(self.status()["hosts"]["a"].get("alarms"))

    def test_nothing_of_another_plants_folder_is_used_though_its_keys_had_no_id(self):
        token = self.folder / "guest"
        (self.folder / "keys" / "plant.id").unlink()
        self.deploy("--stopped")
        self.run_host(lambda: self.run_vplc("token", self.plant, "issue", "guest", "--file", token))
        (self.data / "retained.removed-7").write_text("the values of a removed controller")
        for name in ("keys", "revisions"):
            shutil.rmtree(self.folder / name)
        self.run_vplc("check", self.plant)
        (self.folder / "keys" / "plant.id").unlink()
        self.start("host", self.plant, "a")
        self.wait_for_hosts()
        self.assertNotIn("guest", self.run_vplc("token", self.plant, "list").stdout)
        self.assertFalse((self.data / "revisions" / "1.json").exists())
        self.assertIn("another plant", self.alarms())
        self.assertEqual(len(list(self.data.glob("foreign-*/revisions/1.json"))), 1)
        self.assertEqual(len(list(self.data.glob("foreign-*/retained.removed-7"))), 1)

    def test_it_does_not_go_back_to_a_folder_that_an_option_had_replaced(self):
        self.start("field", self.plant, "field")

        def write():
            self.status_of("steady")
            self.run_vplc("write", self.plant, "steady", "Setpoint", "5")

        self.run_host(write)
        self.run_host(write, "--data", shutil.copytree(self.data, self.folder / "moved"))
        host = self.start("host", self.plant, "a")
        self.wait_for(lambda: host.poll() or self.status()["hosts"]["a"]["up"], "the host")
        self.assertEqual(host.poll(), 2)
        self.assertIn("moved, which `--data` named", self.last_words())

    def test_a_lost_mark_lets_no_revision_of_other_keys_in(self):
        self.deploy("--stopped")
        (self.folder / "revisions").rename(self.folder / "other")
        shutil.rmtree(self.folder / "keys")
        self.run_vplc("check", self.plant)
        self.deploy("--stopped")
        (mark,) = self.folder.glob("keys/revisions-*.known")
        mark.unlink()
        self.assertNotIn("not signed", self.try_vplc("status", self.plant).stderr)
        shutil.copy(self.folder / "other" / "1.json", self.folder / "revisions")
        self.assertIn("not signed", self.try_vplc("status", self.plant).stderr)

    def test_a_backup_that_is_given_other_addresses_does_not_reach_the_plant(self):
        self.deploy("--stopped")
        self.start("field", self.plant, "field")
        self.start("host", self.plant, "a")
        self.status_of("steady")
        trial = self.folder / "trial"
        self.run_vplc("backup", self.plant, "--all", trial)
        shutil.copytree(self.folder / "keys", trial / "keys")
        copy, net = trial / "plant.toml", own_network(self.folder)
        copy.write_text(copy.read_text().replace(f"{net}1:", f"{net}9:"))
        done = self.run_vplc("restore", copy, "--all", trial, statuses=(2,))
        self.assertIn("shares no host's address", done.stderr)
