"""Mistakes on the command line: each gives status 2, and a line that names the cause."""

from plant_case import PlantCase


class UsageTest(PlantCase):
    def test_a_mistake_is_named(self):
        for words, cause in (
            ([], "Subcommands:"),
            (["statsu", self.plant], "did you mean 'status'?"),
            (["check", self.folder], f"such as {self.plant}"),
            (["drill", self.plant, "--kills", "-1"], "--kills: -1 is not a number"),
            (["drill", self.plant, "--kills", "4294967296"], "--kills: 4294967296 is too large"),
            (["host", self.plant, "host01", "--poll", "4"], "--poll must be from 0 to 3"),
            (["up", self.plant, "--record", self.plant], "is not a folder"),
        ):
            with self.subTest(words):
                self.assertIn(cause, self.run_vplc(*words, statuses=(2,)).stderr)

    def test_a_leading_zero_does_not_make_a_number_octal(self):
        self.run_vplc("generate", self.folder, "--hosts", "010", "--controllers", "40ms=1")
        self.assertEqual(len(self.status()["hosts"]), 10)
