"""Mistakes on the command line: each gives status 2, and a line that names the cause."""

import subprocess

from plant_case import VPLC, PlantCase


class UsageTest(PlantCase):
    def test_a_mistake_is_named(self):
        for words, cause in (
            ([], "Subcommands:"),
            (["statsu", self.plant], "did you mean 'status'?"),
            (["stauts", self.plant], "did you mean 'status'?"),
            (["version"], "did you mean '--version'?"),
            (["read", "tank", "Level"], "Usage: vplc read [OPTIONS] PLANT CONTROLLER TAG..."),
            (["check", "tank.st"], "tank.st is a program"),
            (["drain", self.plant, "server"], "it has host01, host02, host03, host04"),
            (["stop", self.plant, "tank"], f"{self.controllers[4]} and 1 more"),
            (["backup", self.plant, self.controllers[0], self.plant], "is not a backup"),
            (["check", self.folder], f"such as {self.plant}"),
            (["drill", self.plant, "--kills", "-1"], "--kills: -1 is not a number"),
            (["drill", self.plant, "--kills", "4294967296"], "--kills: 4294967296 is too large"),
            (["host", self.plant, "host01", "--poll", "4"], "--poll must be from 0 to 3"),
            (["up", self.plant, "--record", self.plant], "is not a folder"),
        ):
            with self.subTest(words):
                self.assertIn(cause, self.run_vplc(*words, statuses=(2,)).stderr)

    def test_an_empty_word_is_not_a_missing_one(self):
        for words in (["force", "", "5"], ["force", "", "--release-all"], ["reset", ""]):
            words[1:1] = [self.plant, self.controllers[0]]
            self.run_vplc(*words, statuses=(2,))

    def test_a_stopped_plant_is_named_as_the_cause(self):
        name = self.controllers[0]
        message = self.run_vplc("read", self.plant, name, "Produced", statuses=(1,)).stderr
        self.assertIn(f"any host of {name}, so the plant may be stopped", message)
        self.assertIn("The plant is stopped", self.run_vplc("status", self.plant).stdout)

    def test_output_that_cannot_be_written_is_a_failure(self):
        with open("/dev/full", "w") as full:
            done = subprocess.run([VPLC, "status", self.plant], stdout=full, stderr=subprocess.PIPE)
        self.assertEqual(done.returncode, 1)
        self.assertIn(b"No space left", done.stderr)

    def test_a_leading_zero_does_not_make_a_number_octal(self):
        self.run_vplc("generate", self.folder, "--hosts", "010", "--controllers", "40ms=1")
        self.assertEqual(len(self.status()["hosts"]), 10)
