"""Commands say when retained values are not as safe as they seem."""

from plant_case import PlantCase

PROGRAM = "PROGRAM Line VAR RETAIN Table : ARRAY[1..20000] OF INT; END_VAR END_PROGRAM\n"


class RestoreAnswersTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, 'period = "50ms"')

    def test_a_file_that_could_not_be_written_whole_is_not_in_the_backup(self):
        self.up()
        small_files = ("sh", "-c", "trap '' XFSZ; ulimit -f 40; exec \"$@\"", "sh")
        saved = self.folder / "saved"
        self.run_vplc("backup", self.plant, "--all", saved, statuses=(1,), wrapper=small_files)
        self.assertEqual(list((saved / "retained-values").iterdir()), [])

    def test_a_deploy_that_ends_the_run_asks_about_what_is_no_longer_retained(self):
        self.up()
        self.run_vplc("stop", self.plant, "line")
        (self.folder / "line.st").write_text(PROGRAM.replace("RETAIN", ""))
        self.plant.write_text(self.plant.read_text().replace('"50ms"', '"40ms"'))
        done = self.run_vplc("deploy", self.plant, "--rebalance", statuses=(1,))
        self.assertIn("! Table was dropped: it is no longer retained", done.stdout + done.stderr)

    def test_a_restore_says_that_only_one_host_has_it(self):
        self.plant.write_text(self.plant.read_text() + "\nstandbys = 0\n")
        self.start("up", self.plant)
        self.wait_for_state("degraded")
        (self.folder / "values.st").write_text("Table[1] := 5;\n")
        done = self.run_vplc("restore", self.plant, "line", self.folder / "values.st")
        self.assertIn("on one host only", done.stderr)
