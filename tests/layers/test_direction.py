"""Each folder of src/ includes only what the table in docs/architecture.md allows it."""

import pathlib
import re
import unittest

ROOT = pathlib.Path(__file__).parents[2]
SOURCE = ROOT / "src"


def read_table() -> dict[str, set[str]]:
    """For each folder, in the table's order, those that its row names."""
    text = (ROOT / "docs" / "architecture.md").read_text()
    rows = re.findall(r"^\| `([a-z/_]+)` \|.*\|(.*)\|$", text.split("\n\n| Folder")[1]
                      .split("\n\n")[0], re.MULTILINE)
    table: dict[str, set[str]] = {}
    for folder, uses in rows:
        table[folder] = set(table if uses.strip() == "All" else re.findall(r"`(.+?)`", uses))
    return table


def folder_of(path: str) -> str:
    parts = path.split("/")
    return "/".join(parts[:2]) if parts[0] == "lab" else parts[0]


def includes() -> set[tuple[str, str]]:
    """Each file, with each header of another folder that it includes."""
    found = set()
    for file in SOURCE.rglob("*.[ch]pp"):
        name = str(file.relative_to(SOURCE))
        for header in re.findall(r'^#include "(.+?)"', file.read_text(), re.MULTILINE):
            if ".." in header or ("/" in header and folder_of(header) != folder_of(name)):
                found.add((name, header))
    return found


class Direction(unittest.TestCase):
    table = read_table()

    def allowed(self, folder: str) -> set[str]:
        named = self.table[folder]
        return {"base", *named}.union(*map(self.allowed, named))

    def test_the_table_has_every_folder(self) -> None:
        folders = {folder_of(str(file.relative_to(SOURCE))) for file in SOURCE.rglob("*.[ch]pp")}
        self.assertEqual(folders, set(self.table))

    def test_a_row_names_only_rows_above_it(self) -> None:
        order = list(self.table)
        for index, folder in enumerate(order):
            self.assertLessEqual(self.table[folder], set(order[:index]), folder)

    def test_includes_follow_the_table(self) -> None:
        allowed = {folder: self.allowed(folder) for folder in self.table}
        wrong = [(file, header) for file, header in sorted(includes())
                 if folder_of(header) not in allowed[folder_of(file)]]
        self.assertEqual(wrong, [])

    def test_the_simulated_devices_use_nothing_of_the_drivers(self) -> None:
        uses = {(folder_of(file), folder_of(header)) for file, header in includes()}
        self.assertNotIn(("lab/devices", "device"), uses)

    def test_only_the_commands_use_the_lab(self) -> None:
        users = {file.split("/")[0] for file, header in includes() if header.startswith("lab/")}
        self.assertEqual(users, {"lab", "cli"})
