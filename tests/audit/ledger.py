"""What ledger.st must show, worked out without the product's compiler."""

import collections
import functools
import json
import pathlib
import re
import struct

MODULUS = 1000003
RECIPE_LENGTH = 16000
TABLE_LENGTH = 251
FIRST_AGE = 1000
ECHOING = "left"
OUTPUTS = struct.Struct("<15i")
SHOWN_BYTES = OUTPUTS.size

Shown = collections.namedtuple(
    "Shown",
    "scans since_start walk taken0 folded0 taken1 folded1 recipe digest edition changed_at age "
    "lamp echo current",
)
TAGS = ";".join(f"Shown[{index}]" for index in range(len(Shown._fields)))


def source(edition):
    """Each edition has another formula and layout, and replaces one retained variable."""
    text = pathlib.Path(__file__).with_name("ledger.st").read_text()
    text = text.replace("Edition : DINT := 0;", f"Edition : DINT := {edition};")
    return text.replace("Age0", f"Age{edition}")


def from_outputs(outputs):
    return Shown(*OUTPUTS.unpack(bytes.fromhex(outputs)))


def retained(shown):
    return shown._replace(since_start=None, lamp=None, echo=None, current=None)


def from_backup(text):
    """What the scan of that backup showed. What is not retained is None."""
    lines = re.findall(r"(\w+)(?:\[0\.\.\d+\])? := ([^;]*);", text)
    kept = {name: json.loads(value) for name, value in lines}
    (taken0, taken1), (folded0, folded1) = kept["Taken"], kept["Folded"]
    edition, table = kept["LastEdition"], kept["Recipe"]
    return Shown(
        kept["Scans"], None, kept["Walk"], taken0, folded0, taken1, folded1, table[0], fold(table),
        edition, kept["ChangedAt"], kept[f"Age{edition}"], None, None, None,
    )


def recipe(number):
    """The table that a client's nth write of Recipe holds. Its first entry is that number."""
    return [number * (index + 1) % MODULUS for index in range(RECIPE_LENGTH)]


def fold(values):
    return functools.reduce(lambda total, value: (total * 31 + value) % MODULUS, values, 0)


@functools.cache
def digest(number):
    return fold(recipe(number))


@functools.cache
def folded(taken):
    """A client's nth write to a mailbox is the number n."""
    return fold(range(1, taken + 1))


def in_force(changes, scan):
    return next((value for first, value in reversed(changes) if first <= scan), 0)


class Reference:
    """Walk after each number of scans, under the editions that the program says it has run."""

    def __init__(self):
        self.editions = [(1, 0)]  # The first scan of an edition, and that edition.
        self.walks = [0]

    def forget(self, scan):
        del self.walks[max(1, scan):]

    def follow(self, changes, first, value):
        if changes[-1:] != [(first, value)]:
            # A resume can go back before a change, which is then made again at another scan.
            changes[:] = [each for each in changes if each[0] < first] + [(first, value)]
            self.forget(first)

    def term(self, scan):
        return scan % 1000

    def walk(self, shown):
        self.follow(self.editions, shown.changed_at, shown.edition)
        for scan in range(len(self.walks), shown.scans + 1):
            # The table's entry is from the latest earlier scan with that remainder.
            stored = scan - 1 - (scan - 1 - scan * 7) % TABLE_LENGTH
            total = self.walks[-1] * (31 + in_force(self.editions, scan)) + self.term(scan)
            self.walks.append((total + self.walks[max(0, stored)]) % MODULUS)
        return self.walks[shown.scans]
