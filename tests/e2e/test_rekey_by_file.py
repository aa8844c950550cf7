"""`vplc rekey` on a machine that has nothing but its file to go by."""

import shutil

import test_reshape
from known_bug import known_bug


class OutdatedFileTest(test_reshape.ReshapeCase):
    def rekey_without_c(self, seats):
        """Returns what the command said, and whether it changed the key."""
        self.lines["steady"]["hosts"] = seats
        self.describe()
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        laptop = self.folder / "laptop"
        shutil.copytree(self.folder / "keys", laptop / "keys")
        shutil.copy(self.folder / "counter.st", laptop)
        del self.hosts["c"]
        self.lines["steady"]["hosts"] = ["a", "b"]
        self.describe()
        plant = shutil.copy(self.plant, laptop)

        key = (laptop / "keys/host.key").read_text()
        done = self.run_vplc("rekey", plant, "--timeout", "2s", statuses=(1,))
        return done.stderr, (laptop / "keys/host.key").read_text() != key

    def test_no_key_changes_while_the_file_lacks_a_host(self):
        said, changed = self.rekey_without_c(["a", "b", "c"])
        self.assertFalse(changed)
        self.assertIn("changes the hosts of steady", said)

    def test_no_key_changes_while_the_file_lacks_a_spare_host(self):
        _, changed = self.rekey_without_c(["a", "b"])
        with known_bug("rekey-by-outdated-file", "it goes on"):
            self.assertFalse(changed, "it goes on")
