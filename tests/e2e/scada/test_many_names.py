"""A description exposes more names than a server can ask for."""

import json

from calls.test_order import OrderCase


class ManyNamesTest(OrderCase):
    def test_more_names_than_opc_ua_can_serve_are_refused(self):
        name = "Long" * 60
        program = self.folder / "line.st"
        program.write_text(
            f"VAR_GLOBAL {name} : ARRAY[0..70000] OF INT; END_VAR\n" + program.read_text())
        tags = json.dumps([f"line.{name}[{at}]" for at in range(70000)], indent=0)
        self.plant.write_text(self.plant.read_text() + f"[[expose]]\ntag = {tags}\n")
        done = self.try_vplc("check", self.plant)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("16 MB", done.stderr)
