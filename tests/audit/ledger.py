"""What ledger.st must show, worked out without the product's compiler."""

import collections
import functools
import struct

MODULUS = 1000003
RECIPE_LENGTH = 16000
TABLE_LENGTH = 251

Shown = collections.namedtuple(
    "Shown", "scans since_start walk taken0 folded0 taken1 folded1 recipe digest"
)


def from_outputs(outputs):
    return Shown(*struct.unpack("<9i", bytes.fromhex(outputs)))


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


def walks(scans):
    """Walk after each number of scans, from none."""
    table, values = [0] * TABLE_LENGTH, [0]
    for scan in range(1, scans + 1):
        values.append((values[-1] * 31 + scan % 1000 + table[scan * 7 % TABLE_LENGTH]) % MODULUS)
        table[scan % TABLE_LENGTH] = values[-1]
    return values
