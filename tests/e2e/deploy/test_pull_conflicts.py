"""What a pull or a deploy cannot be sure of is a conflict: no edit is lost, and none undone."""

import pathlib
import random
import re
import shutil

import revision_file
from known_bug import known_bug
from plant_case import own_network
from two_folders import BLOCK, PROGRAM, TwoFoldersCase


class BothBasedCase(TwoFoldersCase):
    def setUp(self):
        super().setUp()
        self.deploy(self.anna)
        self.pull(self.ben)

    def rename_cap(self, folder, move=shutil.move):
        move(folder / "cap.st", folder / "capper.st")
        self.edit(folder / "plant.toml", '"cap.st"', '"capper.st"')


class ConflictTest(BothBasedCase):
    def test_an_edit_around_a_deleted_line_does_not_bring_it_back(self):
        self.edit(self.anna / "cap.st", "Speed := 7;\n", "")
        self.deploy(self.anna)
        self.edit(self.ben / "cap.st", "(* Between *)\nSpeed := 7", "(* Now *)\nSpeed  := 7")
        self.assert_refused(self.ben, "cap.st: revision 2")
        self.pull(self.ben, status=1)
        self.assert_refused(self.ben, "cap.st: revision 2")

    def test_a_rename_undoes_no_fix_in_that_file(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.rename_cap(self.ben, shutil.copy)
        for _ in ("the old file is still there", "it is gone"):
            self.assertIn("renamed it", self.pull(self.ben, status=1))
            self.assert_refused(self.ben, "cap.st: revision 2")
            (self.ben / "cap.st").unlink(missing_ok=True)
        self.edit(self.ben / "capper.st", "101", "50")
        self.pull(self.ben, "--keep", "cap.st")
        self.deploy(self.ben)

    def test_a_colleagues_rename_leaves_no_edit_behind(self):
        self.rename_cap(self.anna)
        self.deploy(self.anna)
        self.edit(self.ben / "cap.st", "101", "50")
        for _ in range(2):
            self.assertIn("you have edited it", self.pull(self.ben, status=1))

    def test_a_rename_brings_back_no_deleted_file(self):
        (self.anna / "tank/old.st").unlink()
        self.deploy(self.anna, "--accept-loss")
        (self.ben / "tank/old.st").rename(self.ben / "tank/older.st")
        self.assert_refused(self.ben, "tank/old.st: revision 2")
        self.assertIn("under another name", self.pull(self.ben, status=1))

    def rename_tank(self, folder):
        (folder / "tank").rename(folder / "vat")
        self.edit(folder / "plant.toml", 'program = "tank"', 'program = "vat"')

    def test_a_folders_rename_drops_no_file_that_a_colleague_has_added(self):
        self.put(self.anna / "tank/new.st", BLOCK.format("New"))
        self.deploy(self.anna)
        self.rename_tank(self.ben)
        self.assertIn("renamed its folder", self.pull(self.ben, status=1))
        self.assert_refused(self.ben, "tank/new.st: revision 2")
        shutil.copy(self.ben / "tank/new.st.running", self.ben / "vat/new.st")
        self.pull(self.ben, "--keep", "tank/new.st")
        self.deploy(self.ben)

    def test_a_colleagues_rename_of_a_folder_leaves_no_new_file_behind(self):
        self.rename_tank(self.anna)
        self.deploy(self.anna)
        self.put(self.ben / "tank/new.st", BLOCK.format("New"))
        for _ in range(2):
            self.assertIn("tank/new.st: you have added it", self.pull(self.ben, status=1))
        (self.ben / "tank/new.st").rename(self.ben / "vat/new.st")
        self.pull(self.ben)

    def test_a_file_that_a_pull_has_merged_is_no_conflict_in_the_next(self):
        self.edit(self.anna / "tank/main.st", "Limit := 101;\n", "")
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.edit(self.ben / "tank/main.st", "7", "8")
        self.edit(self.ben / "cap.st", "101", "60")
        self.assertIn("Merged tank/main.st", self.pull(self.ben, status=1))
        self.pull(self.ben, "--keep", "cap.st")
        self.assertEqual((self.ben / "tank/main.st").read_text(),
                         PROGRAM.replace("Limit := 101;\n", "").replace("7", "8"))

    def test_a_change_that_was_rolled_back_refuses_no_edit_beside_it(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.deploy(self.anna, "--rollback")
        self.edit(self.ben / "cap.st", "Between", "Edited")
        self.deploy(self.ben)

    def test_nor_does_it_refuse_an_edit_of_the_same_line(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.deploy(self.anna, "--rollback")
        self.edit(self.ben / "cap.st", "101", "60")
        with known_bug("rolled-back-change-needs-keep", "would undo newer changes"):
            self.deploy(self.ben)

    def test_a_line_that_may_have_come_by_git_does_not_outlive_its_rollback(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        self.edit(self.ben / "cap.st", "101;\n(* Between", "50;\n(* Edited")
        self.deploy(self.anna, "--rollback")
        self.assert_refused(self.ben, "cap.st")
        self.pull(self.ben, status=1)

    def test_the_base_of_a_bench_does_not_count_though_its_number_is_deleted(self):
        for old, new in (("7", "8"), ("8", "9"), ("9", "6")):
            self.edit(self.anna / "tank/main.st", old, new)
            self.deploy(self.anna, "--keep-revisions", "2")
        self.pull(self.ben)
        self.edit(self.ben / "cap.st", "101", "50")
        self.edit(self.ben / "plant.toml", "../revisions", "bench")
        self.deploy(self.ben)
        self.edit(self.ben / "plant.toml", "bench", "../revisions")
        self.pull(self.ben, status=1)
        self.assertIn("50", (self.ben / "cap.st").read_text())

    def test_the_date_of_a_deploy_is_no_base(self):
        self.edit(self.anna / "cap.st", "101", "50")
        self.deploy(self.anna)
        (self.ben / ".plant.toml.base").unlink()
        shutil.copy(self.anna / ".plant.toml.deployed", self.ben)
        self.edit(self.ben / "cap.st", "101", "51")
        self.assert_refused(self.ben, "cap.st", "revision 2")


class VendorsFileTest(BothBasedCase):
    def add_device(self, sample, name, table):
        self.whole = (pathlib.Path(__file__).parents[2] / "plant" / sample).read_bytes()
        (self.anna / name).write_bytes(self.whole)
        self.put(self.anna / "belt.st", PROGRAM)
        with open(self.plant, "a") as text:
            text.write('[[controller]]\nname = "belt"\nperiod = "50ms"\nprogram = "belt.st"\n'
                       "[[controller.device]]\n" + table.format(f"{own_network(self.folder)}50"))
        self.deploy(self.anna)

    def test_a_corrected_gsdml_file_is_news_to_a_folder_with_the_whole_old_one(self):
        self.add_device("mock_station.xml", "io.xml",
                        '[controller.device.profinet]\nstation = "io"\naddress = "{}"\n'
                        'gsdml = "io.xml"\naccess_point = "Head"\nmodules = ["DI16", "DO8"]\n')
        (self.ben / "io.xml").write_bytes(self.whole)
        self.pull(self.ben)
        corrected = re.sub(rb'DeviceID="\w+"', b'DeviceID="0x0777"', self.whole)
        (self.anna / "io.xml").write_bytes(corrected)
        self.deploy(self.anna)
        self.assertIn("another version", self.pull(self.ben, status=1))
        self.assert_refused(self.ben, "io.xml")
        (self.ben / "io.xml").write_bytes(corrected)
        self.pull(self.ben)
        self.assert_up_to_date(self.ben)

    def test_a_newer_eds_file_replaces_the_copy_in_a_backups_description(self):
        self.add_device("mock_adapter.eds", "io.eds",
                        '[controller.device.enip]\naddress = "{}:44818"\noriginator = "host"\n'
                        'eds = "io.eds"\n')
        self.pull(self.ben)
        saved = revision_file.decode((self.folder / "revisions/2.json").read_bytes())["description"]
        with open(self.ben / "plant.toml", "a") as text:
            text.write(saved[saved.index("\n# This copy stands in"):])
        (self.anna / "io.eds").write_bytes(b"$ Corrected\n" + self.whole)
        self.deploy(self.anna)
        self.assertIn("Updated io.eds", self.pull(self.ben))
        self.assert_up_to_date(self.ben)


class RandomEditsTest(BothBasedCase):
    """Each line and file has a number of its own, which it keeps if it is edited or moved."""

    STEPS = 150

    def numbers_in(self, folder):
        texts = "".join(file.read_text() for file in (folder / "tank").glob("*.st"))
        return {int(number): int(edits) for number, edits in re.findall(r"// (\d+) (\d+)", texts)}

    def change(self, folder, number, draw):
        file = draw.choice(sorted((folder / "tank").glob("part*.st")) or [None])
        kind = draw.choice(["add"] * 3 + ["edit", "delete", "move"] * 2 + ["rename", "drop", "new"])
        if kind == "new" or file is None:
            lines = "".join(f"// {number * 10 + each} 0\n" for each in range(8))
            return self.put(folder / f"tank/part{number}.st", BLOCK.format(f"B{number}") + lines)
        if kind in ("rename", "drop"):
            return file.unlink() if kind == "drop" else file.rename(file.with_stem(f"part{number}"))
        lines = file.read_text().splitlines(keepends=True)
        head, body = lines[:4], lines[4:]
        at = draw.randrange(len(body) + 1)
        if kind == "add" or at == len(body):
            body.insert(at, f"// {number * 10} 0\n")
        elif kind == "edit":
            body[at] = f"// {body[at].split()[1]} {number}\n"
        elif kind == "move":
            body.insert(draw.randrange(len(body)), body.pop(at))
        else:
            del body[at]
        file.write_text("".join(head + body))

    def try_to_deploy(self, folder):
        """Whether it got through, if need be with a pull."""
        words = ("deploy", folder / "plant.toml", "--stopped", "--accept-loss")
        return self.try_vplc(*words).returncode == 0 or (
            self.try_vplc("pull", folder / "plant.toml").returncode == 0
            and self.try_vplc(*words).returncode == 0)

    def test_with_exit_status_0_no_line_is_lost_or_comes_back(self):
        draw = random.Random(1)
        running, bases, merges = {}, {self.anna: {}, self.ben: {}}, 0
        latest = self.anna
        for number in range(1, self.STEPS):
            folder = draw.choice([self.anna, self.ben])
            self.change(folder, number, draw)
            base, own = bases[folder], self.numbers_in(folder)
            if self.try_to_deploy(folder):
                expected = {line: running.get(line) if own.get(line) == base.get(line)
                            else own.get(line) for line in {*base, *own, *running}}
                merges += running != base
                for line in base:
                    if line not in running:
                        self.assertIsNone(expected[line], number)
                running, latest = self.numbers_in(folder), folder
                self.assertEqual(running, {line: edits for line, edits in expected.items()
                                           if edits is not None}, number)
            else:
                shutil.rmtree(folder / "tank")
                self.pull(folder)
                self.assertEqual(self.numbers_in(folder), running, number)
                self.assertIsNot(folder, latest)
            bases[folder] = running
        self.assertGreater(merges, 10)
