"""No deploy undoes one from another folder, and `vplc pull` overwrites no edit."""

import pathlib
import shutil

from plant_case import own_network
from two_folders import BLOCK, PROGRAM, TwoFoldersCase
from with_etcd import WithEtcd


class RunningTest(TwoFoldersCase):
    options = ()

    def test_older_files_do_not_undo_a_fix(self):
        self.up()
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.edit(self.ben / "tank/main.st", "7", "8")
        author = self.command("revisions", self.anna).splitlines()[-1].split()[2]
        self.assert_refused(self.ben, f"cap.st: revision 2, by {author} at", "vplc pull")
        self.assertEqual([self.read("cap", "Limit"), self.read("tank", "Speed")], [50, 7])
        # Nothing shows that Ben's tank is an edit, and not older than the first revision.
        self.assertIn("Updated cap.st", self.pull(self.ben, status=1))
        self.pull(self.ben, "--keep", "tank/main.st")
        self.deploy(self.ben)
        self.assertEqual([self.read("cap", "Limit"), self.read("tank", "Speed")], [50, 8])

    def test_a_backup_knows_its_base(self):
        self.up()
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        saved = self.folder / "saved"
        self.command("backup", self.anna, "--all", saved)
        self.copy(saved, self.folder / "desk", ".plant.toml.base")
        self.edit(self.folder / "desk/cap.st", "50", "101")
        self.deploy(self.folder / "desk")


class EtcdTest(WithEtcd, RunningTest):
    def place_revisions(self):
        return self.place_etcd()

    def setUp(self):
        super().setUp()
        self.start_etcd()


class FirstRevisionTest(TwoFoldersCase):
    def test_an_older_copy_does_not_undo_the_only_revision(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.edit(self.ben / "tank/main.st", "7", "8")
        self.assert_refused(self.ben, "cap.st: revision 1")
        self.assertIn("cap.st.running", self.pull(self.ben, status=1))
        self.assert_refused(self.ben, "cap.st: revision 1")
        (self.ben / "cap.st.running").replace(self.ben / "cap.st")
        self.pull(self.ben, "--keep", "tank/main.st")
        self.deploy(self.ben)


class StartedFromFilesTest(TwoFoldersCase):
    options = ()

    def test_an_older_copy_does_not_undo_what_the_hosts_started_with(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.up()
        self.deploy(self.anna)
        self.assert_refused(self.ben, "cap.st: revision 1")


class StoppedTest(TwoFoldersCase):
    def setUp(self):
        """Both are based on revision 1, and Anna has then deployed a limit of 50."""
        super().setUp()
        self.deploy(self.anna)
        self.pull(self.ben)
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)

    def test_one_engineer_may_edit_back_and_forth(self):
        for old, new in (("50", "101"), ("101", "60")):
            self.edit(self.anna / "cap.st", old, new)
            self.deploy(self.anna)
            self.try_vplc("stop", self.plant, "cap")  # It records a revision.
        self.deploy(self.anna, "--rollback")
        self.edit(self.anna / "cap.st", "60", "61")
        self.deploy(self.anna)

    def test_a_dry_run_is_refused_too_and_going_back_needs_the_option(self):
        self.assertIn("cap.st: revision 2", self.deploy(self.ben, "--dry-run", status=1))
        self.assertIn("cap.st: revision 2", self.deploy(self.ben, "--overwrite"))
        self.assert_refused(self.anna, "cap.st: revision 3")

    def test_of_many_changes_the_newest_are_named(self):
        for limit in range(50, 56):
            self.edit(self.anna / "cap.st", str(limit), str(limit + 1))
            self.deploy(self.anna)
        self.assert_refused(self.ben, "cap.st: 3 earlier revisions; revision 5, by", "revision 8")

    def test_a_change_that_came_by_git_is_no_news(self):
        text = (self.anna / "cap.st").read_text().replace("7", "8")
        (self.ben / "cap.st").write_bytes(text.replace("\n", "\r\n").encode())
        self.deploy(self.ben)

    def test_edits_of_one_file_are_merged(self):
        self.edit(self.ben / "cap.st", "7", "8")
        self.assert_refused(self.ben, "cap.st")
        self.assertIn("Merged cap.st", self.pull(self.ben, "--dry-run"))
        self.assert_refused(self.ben, "cap.st")
        self.pull(self.ben)
        self.assertEqual((self.ben / "cap.st").read_text(),
                         PROGRAM.replace("101", "50").replace("7", "8"))
        self.deploy(self.ben)

    def test_edits_of_one_line_are_left_to_the_engineer(self):
        self.edit(self.ben / "cap.st", "101", "70")
        self.assertIn("--keep", self.pull(self.ben, status=1))
        self.assertEqual((self.ben / "cap.st").read_text(), PROGRAM.replace("101", "70"))
        self.assertEqual((self.ben / "cap.st.running").read_text(), PROGRAM.replace("101", "50"))
        self.assert_refused(self.ben, "cap.st")
        self.pull(self.ben, "--keep", "cup.st", status=2)
        self.pull(self.ben, "--keep", "cap.st")
        self.assertFalse((self.ben / "cap.st.running").exists())
        self.deploy(self.ben)

    def test_keeping_a_file_skips_no_change_that_came_while_it_was_settled(self):
        self.edit(self.ben / "cap.st", "101", "70")
        self.pull(self.ben, status=1)
        self.edit(self.anna / "cap.st", "7", "3")
        self.deploy(self.anna)
        self.assertIn("Merged cap.st (revision 3", self.pull(self.ben, "--keep", "cap.st"))
        self.assertEqual((self.ben / "cap.st").read_text(),
                         PROGRAM.replace("7", "3").replace("101", "70"))

    def test_a_change_that_came_by_git_does_not_outlive_its_rollback(self):
        shutil.copy(self.anna / "cap.st", self.ben)
        self.edit(self.ben / "cap.st", "7", "8")
        self.deploy(self.anna, "--rollback")
        self.assert_refused(self.ben, "cap.st: revision 3, a rollback")
        self.pull(self.ben)
        self.assertEqual((self.ben / "cap.st").read_text(), PROGRAM.replace("7", "8"))

    def test_a_deploy_to_a_bench_hides_no_news_and_no_edit(self):
        self.edit(self.ben / "tank/main.st", "7", "8")
        self.edit(self.ben / "plant.toml", "../revisions", "bench")
        self.deploy(self.ben)
        self.edit(self.ben / "plant.toml", "bench", "../revisions")
        self.assert_refused(self.ben, "cap.st: revision 2")
        self.pull(self.ben, "--keep", "tank/main.st")
        self.assertIn("50", (self.ben / "cap.st").read_text())
        self.assertIn("8", (self.ben / "tank/main.st").read_text())

    def test_a_bench_with_more_revisions_hides_no_news(self):
        self.edit(self.ben / "plant.toml", "../revisions", "bench")
        for speed in (7, 8, 9):
            self.edit(self.ben / "tank/main.st", f":= {speed};", f":= {speed + 1};")
            self.deploy(self.ben)
        self.edit(self.ben / "plant.toml", "bench", "../revisions")
        self.assert_refused(self.ben, "cap.st: revision 2")

    def test_a_pull_brings_a_twincat_project_and_deletes_no_file_that_it_excludes(self):
        project = ('<Project><ItemGroup><Compile Include="old.st"><ExcludeFromBuild>{}'
                   "</ExcludeFromBuild></Compile></ItemGroup></Project>")
        for excluded in ("true", "false"):
            self.put(self.anna / "tank/Tank.plcproj", project.format(excluded))
            self.deploy(self.anna)
            self.pull(self.ben)
            self.assertEqual((self.ben / "tank/Tank.plcproj").read_text(), project.format(excluded))
            self.assertEqual((self.ben / "tank/old.st").read_text(), BLOCK.format("Old"))
            self.assert_up_to_date(self.ben)

    def test_a_folder_with_no_base_may_be_older_than_all_revisions(self):
        (self.ben / ".plant.toml.base").unlink()
        self.edit(self.anna / "tank/main.st", "7", "8")
        self.deploy(self.anna, "--keep-revisions", "2")
        self.assertIn("cap.st.running", self.pull(self.ben, status=1))
        self.assert_refused(self.ben, "cap.st: revision 2")

    def test_a_pull_goes_on_after_one_that_left_only_a_draft(self):
        shutil.rmtree(self.ben / "tank")
        self.put(self.ben / "tank/main.st.4711", "PROG")
        self.pull(self.ben)
        self.assert_up_to_date(self.ben)

    def test_the_description_is_merged_and_keeps_its_own_folders(self):
        self.put(self.anna / "new/belt.st", PROGRAM)
        with open(self.plant, "a") as text:
            text.write('[[controller]]\nname = "belt"\nperiod = "50ms"\nprogram = "new/belt.st"\n')
        self.deploy(self.anna)
        self.edit(self.ben / "plant.toml", 'name = "cap"\n', 'name = "cap"\nline = "west"\n')
        self.assert_refused(self.ben, "plant.toml: revision 3", "new/belt.st", "cap.st: revision 2")
        self.pull(self.ben)
        self.assertNotIn("belt", self.deploy(self.ben))
        self.pull(self.anna)
        self.assertIn('line = "west"', self.plant.read_text())
        self.assertNotIn("../keys", self.plant.read_text())

    def test_added_and_removed_files_follow(self):
        self.put(self.anna / "tank/lib/main.st", BLOCK.format("New"))
        (self.anna / "tank/old.st").unlink()
        self.deploy(self.anna)
        self.put(self.ben / "tank/own.st", BLOCK.format("Own"))
        said = self.assert_refused(self.ben, "tank/lib/main.st: revision 3", "tank/old.st")
        self.assertNotIn("own.st", said)
        self.pull(self.ben)
        files = {str(each.relative_to(self.ben)) for each in self.ben.glob("tank/**/*.st")}
        self.assertEqual(files, {"tank/main.st", "tank/lib/main.st", "tank/own.st"})

    def test_a_pull_deletes_no_edit_and_brings_back_no_file_that_was_deleted_here(self):
        self.pull(self.ben)
        (self.anna / "tank/old.st").unlink()
        self.pull(self.anna)
        self.assertIn("Revision 3", self.deploy(self.anna, "--accept-loss"))
        self.assertFalse((self.anna / "tank/old.st").exists())
        self.edit(self.ben / "tank/old.st", "1", "2")
        self.assertIn("you have edited it", self.pull(self.ben, status=1))
        self.assertIn("Count := 2", (self.ben / "tank/old.st").read_text())

    def test_an_eds_file_is_a_file_like_any_other(self):
        sheet = (pathlib.Path(__file__).parents[2] / "plant/mock_adapter.eds").read_bytes()
        (self.anna / "valves.eds").write_bytes(sheet)
        self.put(self.anna / "belt.st", PROGRAM)
        net = own_network(self.folder)
        with open(self.plant, "a") as text:
            text.write('[[controller]]\nname = "belt"\nperiod = "50ms"\nprogram = "belt.st"\n'
                       '[[controller.device]]\n'
                       f'[controller.device.enip]\naddress = "{net}50:44818"\n'
                       'originator = "host"\neds = "valves.eds"\n')
        for comment in (b"", b"$ 20 \xb0C\n"):
            (self.anna / "valves.eds").write_bytes(comment + sheet)
            self.deploy(self.anna)
            self.assert_refused(self.ben, "valves.eds")
            self.pull(self.ben)
            self.assertEqual((self.ben / "valves.eds").read_bytes(), comment + sheet)
        (self.ben / "valves.eds").unlink()
        self.assertIn("Added valves.eds", self.pull(self.ben))
        self.assertNotIn("eds_file", (self.ben / "plant.toml").read_text())

    def test_a_pull_brings_an_excerpt_of_a_gsdml_file_and_spares_the_whole_one(self):
        whole = (pathlib.Path(__file__).parents[2] / "plant/mock_station.xml").read_bytes()
        (self.anna / "io.xml").write_bytes(whole)
        self.put(self.anna / "belt.st", PROGRAM)
        with open(self.plant, "a") as text:
            text.write('[[controller]]\nname = "belt"\nperiod = "50ms"\nprogram = "belt.st"\n'
                       '[[controller.device]]\n[controller.device.profinet]\nstation = "io"\n'
                       f'address = "{own_network(self.folder)}50"\ngsdml = "io.xml"\n'
                       'access_point = "Head"\nmodules = ["DI16", "DO8"]\n')
        self.deploy(self.anna)
        self.pull(self.ben)
        self.assertNotIn("AI2", (self.ben / "io.xml").read_text())
        self.assert_up_to_date(self.ben)
        self.edit(self.ben / "plant.toml", '"DI16", "DO8"', '"DO8"')
        self.deploy(self.ben)
        self.pull(self.anna)
        self.assertEqual((self.anna / "io.xml").read_bytes(), whole)
        self.edit(self.plant, '"DO8"', '"DO8", "AI2"')
        self.deploy(self.anna)
        self.pull(self.ben)
        self.assert_up_to_date(self.ben)
        for folder in (self.anna, self.ben):
            (folder / "io.xml").unlink()
            self.assertIn("Added io.xml", self.pull(folder))
            self.assert_up_to_date(folder)
        self.edit(self.plant, "io.xml", "other.xml")
        self.assertIn("other.xml: No such file", self.pull(self.anna, status=2))

    def test_a_rollback_from_elsewhere_is_not_undone(self):
        self.deploy(self.ben, "--rollback")
        self.assert_up_to_date(self.ben)
        self.assert_refused(self.anna, "cap.st: revision 3, a rollback")

    def test_a_rollback_makes_no_older_news_known(self):
        self.edit(self.anna / "tank/main.st", "7", "8")
        self.deploy(self.anna)
        self.deploy(self.ben, "--rollback")
        self.assert_refused(self.ben, "cap.st: revision 2")

    def test_a_pull_follows_the_folders_own_rollback(self):
        self.deploy(self.anna, "--rollback")
        self.pull(self.anna)
        self.assertEqual((self.anna / "cap.st").read_text(), PROGRAM)

    def test_deleted_revisions_hide_no_news(self):
        for old, new in (("7", "8"), ("8", "9")):
            self.edit(self.anna / "tank/main.st", old, new)
            self.deploy(self.anna, "--keep-revisions", "2")
        self.assert_refused(self.ben, "cap.st: revision 3")
        self.pull(self.ben)
        self.assert_up_to_date(self.ben)

    def test_revisions_that_were_put_back_are_no_news(self):
        (self.folder / "revisions/2.json").unlink()
        self.assertIn("revisions lack", self.pull(self.anna, status=1))
        self.assertIn("50", (self.anna / "cap.st").read_text())
        self.deploy(self.anna)

    def test_a_clone_with_no_base_goes_by_its_files(self):
        fresh, stale = self.folder / "fresh", self.folder / "stale"
        self.copy(self.anna, fresh, ".plant.toml.deployed")
        self.copy(self.ben, stale)
        shutil.copy(self.anna / ".plant.toml.deployed", stale)
        for folder in (fresh, stale):
            self.edit(folder / "tank/main.st", "7", "8")
        self.assert_refused(stale, "cap.st: revision 2", "has no record of a deploy")
        self.deploy(fresh)

    def test_a_base_that_git_has_marked_counts_as_none(self):
        notes = [(each / ".plant.toml.base").read_text() for each in (self.anna, self.ben)]
        (self.ben / ".plant.toml.base").write_text("<<<<<<<\n{}=======\n{}>>>>>>>\n".format(*notes))
        self.assert_refused(self.ben, "cap.st: revision 2")

    def test_a_description_alone_pulls_its_programs(self):
        desk = self.folder / "desk"
        desk.mkdir()
        shutil.copy(self.ben / "plant.toml", desk)
        self.pull(desk)
        self.assert_up_to_date(desk)

    def test_a_pull_writes_nowhere_outside_the_folder(self):
        self.put(self.folder / "common/belt.st", PROGRAM)
        self.put(self.folder / "inner/desk/plant.toml",
                 (self.ben / "plant.toml").read_text().replace('"../', '"../../'))
        self.pull(self.ben)
        self.edit(self.ben / "plant.toml", '"cap.st"', '"../common/belt.st"')
        self.deploy(self.ben)
        self.assertIn("lies outside", self.pull(self.folder / "inner/desk", status=1))
        self.assertFalse((self.folder / "inner/common").exists())
