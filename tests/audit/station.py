"""Adds witness.st to the generated programs, and works out what their couplers must show."""

import collections
import functools
import json
import pathlib
import re
import struct

import ledger

PROGRAM = "programs/witness.st"
HEAD = "head"
SHOWN_BYTES = 40
WORD = 32768  # Outputs hold 15 bits each.
RECIPE_LENGTH = 16256
BLOCK_LENGTH = 16
FIRST_ADJUSTMENT = 56
HEAD_WORDS = struct.Struct("<8x16h")

Shown = collections.namedtuple(
    "Shown", "scans since_start walk produced target formatted_at changed_at edition format"
)
TAGS = "Scans;SinceStart;Walk;Produced;BatchTarget;FormattedAt;ChangedAt;LastEdition;LastFormat"


def source(edition):
    text = pathlib.Path(__file__).with_name("witness.st").read_text()
    return text.replace("Edition : DINT := 0;", f"Edition : DINT := {edition};")


def add_witnesses(folder):
    """Changes a plant that `vplc generate` wrote. One with only ledgers stays as it is."""
    shared, description = folder / "programs" / "station.st", folder / "plant.toml"
    if not shared.exists():
        return
    (folder / PROGRAM).write_text(source(0))
    text = shared.read_text().replace("Auditor : Audit;", "Auditor : Audit; Show : Witness;")
    before, end, after = text.rpartition("END_FUNCTION_BLOCK")
    shared.write_text(f"{before}    Show();\n{end}{after}")
    text = description.read_text().replace('["programs/', f'["{PROGRAM}", "programs/')
    description.write_text(re.sub(r'OutputBytes = "(.*)"(\n.*\n.*\n)(.*)', widen_head, text))


def widen_head(match):
    """The head gets room for the witness: from the widest coupler of its segment, if it can."""
    sizes, first_segment = json.loads(match[1]), match[3]
    missing = max(0, SHOWN_BYTES - sizes[0])
    widest = max(range(1 + first_segment.count("/")), key=sizes.__getitem__)
    if widest > 0 and sizes[widest] - missing >= 8:
        sizes[widest] -= missing
    sizes[0] += missing
    remaining = iter(sizes)
    couplers = re.sub(r"(outputs = |/)\d+", lambda at: f"{at[1]}{next(remaining)}", first_segment)
    return f'OutputBytes = "{sizes}"{match[2]}{couplers}'


def from_outputs(outputs):
    *halves, edition, format_ = HEAD_WORDS.unpack_from(bytes.fromhex(outputs))
    wholes = (low + high * WORD for low, high in zip(halves[::2], halves[1::2]))
    return Shown(*wholes, edition, format_)


@functools.cache
def word(text):
    return int.from_bytes(bytes.fromhex(text), "little")


@functools.lru_cache(maxsize=16)
def recipe(seed, format_):
    """The table that station.st makes at that changeover."""
    entry = ((seed << 5 | seed >> 27) * 1664525 + format_ + 1013904223) % 2**32
    table = []
    for _ in range(RECIPE_LENGTH):
        entry = (entry * 1664525 + 1013904223) % 2**32
        table.append(entry // 2)
    return table


def adjustments(seed, format_, channels):
    """The output words of that range, in hex."""
    table = recipe(seed, format_)
    words = (table[FIRST_ADJUSTMENT + channel] % WORD for channel in channels)
    return b"".join(each.to_bytes(2, "little") for each in words).hex()


class Reference(ledger.Reference):
    """Walk is as the ledger's, but sweeps the recipe."""

    def __init__(self, seed):
        super().__init__()
        self.seed = seed
        self.formats = [(1, 1)]

    def walk(self, shown):
        if (shown.formatted_at, shown.format) != self.formats[-1]:
            # A resume may have undone a changeover that now comes at a later scan.
            self.forget(min((at for at, each in self.formats if each >= shown.format),
                            default=shown.formatted_at))
            self.formats = [each for each in self.formats if each[1] < shown.format]
            self.follow(self.formats, shown.formatted_at, shown.format)
        return super().walk(shown)

    def format(self, scan):
        return ledger.in_force(self.formats, scan)

    def term(self, scan):
        start = scan * BLOCK_LENGTH % RECIPE_LENGTH
        return sum(recipe(self.seed, self.format(scan))[start:start + BLOCK_LENGTH])
