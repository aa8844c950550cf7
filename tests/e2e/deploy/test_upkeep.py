"""The upkeep of revisions and keys leaves a way on, and changes no meaning unasked."""

import json
import shutil

import revision_file
from deploy import test_lost_lines
from reshape import test_reshape

# By the rules of 0.7 a shift by 32 gives 0, and by later ones its operand.
SHIFTER = """{tool 'twincat'}
PROGRAM Counter VAR Echo AT %IW0 : UINT; Ticks AT %QW0 : UINT; Places : INT := 32; Mask : DWORD;
END_VAR Mask := SHL(DWORD#1, Places); Ticks := Echo; END_PROGRAM
"""


class UpkeepTest(test_lost_lines.VersionCase):
    def test_keeping_two_revisions_after_a_hold_leaves_a_rollback(self):
        for version in (1, 2, 3):
            self.edit(version)
            self.deploy("--stopped")
        self.run_vplc("stop", self.plant, "steady", statuses=(1,))
        self.assertIn("deleted: 1", self.deploy("--stopped", "--keep-revisions", "2"))
        self.assertIn("undoes revision 3", self.deploy("--stopped", "--rollback"))

    def test_a_token_is_replaced_though_the_newest_rules_refuse_a_program(self):
        token = self.folder / "keys/operate.token"
        token.unlink()
        (self.folder / "counter.st").write_text("PROGRAM Counter Unknown := 1; END_PROGRAM")
        self.run_vplc("check", self.plant, statuses=(2,))
        self.assertTrue(token.exists())

    def test_with_no_copy_left_a_deploy_lists_the_lines_that_depend_on_the_rules(self):
        (self.folder / "counter.st").write_text(SHIFTER)
        self.stay_at_level_0_7()
        shutil.rmtree(self.folder / "revisions")
        self.assertRegex(self.deploy("--stopped", status=1), r"! .*counter.st:3:")
        self.deploy("--stopped", "--accept-loss")

    def test_a_change_whose_losses_its_deploy_did_not_show_can_be_finished(self):
        """As after a deploy by an earlier release, which knew of fewer losses."""
        self.deploy("--stopped")
        self.start_apart()
        self.wait_until_whole()
        (self.folder / "counter.st").write_text(test_reshape.PROGRAM.replace("Setpoint", "Other"))
        elsewhere = self.folder / "elsewhere"
        shutil.copytree(self.folder, elsewhere, ignore=shutil.ignore_patterns("data", "elsewhere"))
        plant = elsewhere / "plant.toml"
        plant.write_text(plant.read_text().replace(":4100", ":4150").replace(":4201", ":4251"))
        shutil.rmtree(elsewhere / "revisions")
        self.run_vplc("deploy", plant, "--stopped")
        edited = revision_file.decode((elsewhere / "revisions/1.json").read_bytes())
        (first,) = self.revisions()
        second = first | {key: edited[key] for key in ("controllers", "texts")}
        second.pop("signature", None)
        self.forget_signatures()
        log = self.folder / "errors.log"
        (self.folder / "2.json").write_text(json.dumps(second | {"number": 2}))
        (self.folder / "2.json").rename(self.folder / "revisions/2.json")
        # No host has refused the change yet, as after the primary has moved.
        for host in self.hosts:
            self.wait_for(lambda: f'host="{host}" event=revision number=2' in log.read_text(), host)
        self.deploy("--accept-loss")
        self.assertEqual(self.read("steady", "Other"), 0)
