"""A project with a vendor's library, from its survey to a deploy with a stand-in."""

import json

from deploy.test_deploy import DeployCase

MAIN = """PROGRAM Main
VAR Version AT %QW0 : INT; Edition : Plant_Lib.FB_Edition; END_VAR
Edition(Number => Version);
END_PROGRAM
"""


class SurveyTest(DeployCase):
    def test_a_stand_in_deploys_only_when_it_is_written(self) -> None:
        project = self.folder / "project"
        project.mkdir()
        (project / "Main.st").write_text(MAIN)
        folder = self.folder / "stand-ins"
        survey = ("survey", project, "--write-stand-ins", folder)
        found = json.loads(self.run_vplc(*survey, "--json", statuses=(1,)).stdout)
        draft = folder / "FB_Edition.st"
        self.assertEqual((found["runs"], found["percent"]), (False, 0))
        self.assertEqual(found["written"], [str(draft)])
        [blocker] = found["blockers"]
        self.assertEqual((blocker["kind"], blocker["count"]), ("library", 1))
        self.assertEqual(blocker["places"][0]["line"], 2)

        program = '["project", "stand-ins"]'
        self.rewrite_plant(self.plant.read_text().replace('"counter.st"', program))
        self.assertIn("this stand-in is unfinished", self.deploy("--stopped", status=2))
        draft.write_text(draft.read_text().replace("{unfinished}", ""))
        self.assertIn("the stand-in FB_Edition is empty", self.deploy("--stopped", status=2))

        finished = draft.read_text().replace("END_FUNCTION_BLOCK", "Number := 7;")
        draft.write_text(finished)
        again = self.run_vplc(*survey, statuses=(1,))
        self.assertIn("Plant_Lib.FB_Edition", again.stdout)
        self.assertIn("is there already", again.stderr)
        self.assertEqual(draft.read_text(), finished)
        self.assertIn("1 of 1 statement", self.run_vplc("survey", project, folder).stdout)
        self.assertEqual(self.run_vplc("run", project, folder, "--scans", "1").stdout[-4:], "1,7\n")
        self.deploy("--stopped")
        self.assertEqual((project / "Main.st").read_text(), MAIN)
