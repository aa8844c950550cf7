"""Couplers keep their places, and a rollback undoes one change, whatever came between."""

import shutil

from reshape import test_reshape


class PlacesTest(test_reshape.ReshapeCase):
    couplers: tuple[str, ...] = ()

    def rewrite_plant(self, text):
        """Gives `cabinet` the named couplers."""
        first, name, rest = text.partition('name = "cabinet"')
        tables = ", ".join(f'{{name = "{each}", outputs = 2, outputs_at = {2 * len(each)}}}'
                           for each in self.couplers)
        rest = rest.replace('model = "loopback"\n', "").replace('"2/2"', tables)
        super().rewrite_plant(first + name + rest)

    def wire_out_of_order(self):
        self.lines["cabinet"] = {"port": 2}
        for self.couplers in (("fan",), ("lamp", "fan")):
            self.deploy("--stopped")

    def order(self):
        io = self.revisions()[-1]["controllers"]["cabinet"].get("io")
        return tuple(each["name"] for each in io["couplers"]) if io else self.couplers

    def test_a_controller_that_returns_has_its_places(self):
        self.wire_out_of_order()
        line = self.lines.pop("cabinet")
        self.deploy("--stopped")
        self.lines["cabinet"] = line
        self.deploy("--stopped")
        self.assertEqual(self.order(), ("fan", "lamp"))

    def test_the_places_of_lost_revisions_are_kept_or_the_host_refuses(self):
        self.wire_out_of_order()
        self.format_once(self.plant, "a")
        archive, kept = self.folder / "revisions", self.folder / "data" / "a" / "revisions"
        away = archive.rename(self.folder / "away")
        shutil.copytree(away, kept)
        self.deploy("--stopped")
        self.assertEqual(self.order(), ("fan", "lamp"))
        for folder in (archive, kept):
            shutil.rmtree(folder)
        self.deploy("--stopped")
        away.rename(kept)
        self.start("host", self.plant, "a")
        self.wait_for(lambda: "other places" in str(self.status()["hosts"]["a"]), "the alarm")

    def test_a_rollback_does_not_skip_a_change_of_seats(self):
        self.stay_at_level_0_7()
        self.start_apart()
        self.wait_until_whole()
        self.hosts["d"] = 4
        self.deploy("--keep-seats")
        self.start("host", self.plant, "d")
        self.wait_until_whole()
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.assertIn("number of seats", self.deploy("--rebalance"))
        done = self.try_vplc("deploy", self.plant, "--rollback", "--dry-run")
        self.assertEqual(done.stdout, "No changes.\n")
        self.assertIn("only moved seats", done.stderr)
