"""A plant that two engineers deploy to, each from a folder of their own."""

import shutil

from plant_case import PlantCase, own_network

PROGRAM = """PROGRAM Main
VAR Limit, Speed : INT; END_VAR
Limit := 101;
(* Between *)
Speed := 7;
END_PROGRAM
"""
BLOCK = "FUNCTION_BLOCK {}\nVAR Count : INT; END_VAR\nCount := 1;\nEND_FUNCTION_BLOCK\n"


class TwoFoldersCase(PlantCase):
    """`anna` and `ben` are the folders. Ben's is a copy from before the first deploy."""

    options: tuple[str, ...] = ("--stopped",)

    def place_revisions(self):
        return ""

    def write_plant(self):
        self.anna, self.ben = self.folder, self.folder / "ben"
        text = 'name = "mill"\n' + self.place_revisions()
        for number in (1, 2, 3):
            address = f"{own_network(self.folder)}{number}:4100"
            text += f'[[host]]\nname = "h{number}"\naddress = "{address}"\n'
        for name, program in (("cap", "cap.st"), ("tank", "tank")):
            text += f'[[controller]]\nname = "{name}"\nperiod = "50ms"\nprogram = "{program}"\n'
        self.plant.write_text(text)
        self.put(self.anna / "cap.st", PROGRAM)
        self.put(self.anna / "tank/main.st", PROGRAM)
        self.put(self.anna / "tank/old.st", BLOCK.format("Old"))
        self.run_vplc("check", self.plant)
        self.copy(self.anna, self.ben)

    def put(self, file, text):
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)

    def copy(self, folder, other, *more):
        shutil.copytree(folder / "tank", other / "tank")
        for name in ("cap.st", *more):
            shutil.copy(folder / name, other)
        own = 'keys = "../keys"\nrevisions = "../revisions"\ncache = "../cache"\n'
        (other / "plant.toml").write_text(own + self.plant.read_text())

    def edit(self, file, old, new):
        self.assertIn(old, file.read_text())
        file.write_text(file.read_text().replace(old, new, 1))

    def command(self, name, folder, *options, status=0):
        done = self.run_vplc(name, folder / "plant.toml", *options, statuses=(status,))
        return done.stdout + done.stderr

    def deploy(self, folder, *options, status=0):
        return self.command("deploy", folder, *self.options, *options, status=status)

    def pull(self, folder, *options, status=0):
        return self.command("pull", folder, *options, status=status)

    def assert_refused(self, folder, *names):
        said = self.deploy(folder, status=1)
        self.assertIn("would undo newer changes", said)
        for name in names:
            self.assertIn(name, said)
        return said

    def assert_up_to_date(self, folder):
        self.assertIn("No changes", self.deploy(folder, "--dry-run").replace(
            "The description changes, but no controller does", "No changes"))
