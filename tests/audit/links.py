"""Judges what a listener got over its link by what the ledger's own couplers and readers saw."""

import bisect
import collections
import itertools
import pathlib
from collections.abc import Iterator

import checks
import ledger
import record
from record import Finding, History

PREFIX = "listener-of-"
PROGRAM = "listener.st"

# The link's watchdog between equal periods, and the most that the listener's frame can be late.
OLDEST_PERIODS = 4 + 3

LISTENER = """
[[controller]]
name = "{name}"
period = "{period}"
program = "listener.st"
model = "loopback"
[[controller.segment]]
address = "{address}"
couplers = [{{ name = "ear", inputs = 4, outputs = 64 }}]

[[link]]
from = "{sender}.Shown"
to = "{name}.Heard"
valid = "Valid"

[[link]]
from = "{sender}.Table"
to = "{name}.Table"
valid = "Valid"
"""


def source() -> str:
    return pathlib.Path(__file__).with_name(PROGRAM).read_text()


def describe(sender: str, period: str, address: str) -> str:
    return LISTENER.format(name=PREFIX + sender, sender=sender, period=period, address=address)


def sender_of(name: str) -> str | None:
    return name.removeprefix(PREFIX) if name.startswith(PREFIX) else None


def is_valid(event: record.Event) -> bool:
    return bool(int(event.outputs[2 * ledger.SHOWN_BYTES:], 16))


def shown_by(event: record.Event) -> ledger.Shown:
    return ledger.from_outputs(event.outputs[:2 * ledger.SHOWN_BYTES])


def heard(listener: History) -> list[checks.Sight]:
    """The ledger's scans, as the listener's coupler saw them while the link was valid."""
    return [
        checks.sight_of(event.cycle, event.time, event.time, shown_by(event))
        for event in checks.applied(listener) if is_valid(event)
    ]


def check(listener: History, sender: History) -> Iterator[Finding]:
    sights = heard(listener)
    if not sights:
        yield Finding("no_evidence", "its link was never valid")
    yield from (each._replace(kind="wrong_link") for each in checks.check_ledger(sights))
    for event in checks.applied(listener):
        if not is_valid(event) and shown_by(event).walk < 0:
            yield Finding("wrong_link", f"at {event.time} it was not valid, and not held either")
    oldest = OLDEST_PERIODS * listener.controller.period + checks.STAMP_TOLERANCE
    # The last scans before a resume are heard for a while after it has begun.
    resumes = [(each.start - oldest, each.end + oldest) for each in sender.during(record.RESUME)]
    for before, after in itertools.pairwise(sights):
        resumed = any(before.latest <= end and start <= after.latest for start, end in resumes)
        if after.count < before.count and not resumed:
            yield checks.Pair(before, after).found("link_went_back")
    yield from check_against_sender(sights, sender, oldest)


def check_against_sender(
    sights: list[checks.Sight], sender: History, oldest: int
) -> Iterator[Finding]:
    """A resume can give one count of scans twice, so only the run of that moment counts."""
    resumes = sorted(each.start for each in sender.during(record.RESUME))
    shown = collections.defaultdict(list)
    for event in checks.applied(sender):
        scan = ledger.from_outputs(event.outputs)
        shown[bisect.bisect(resumes, event.time), scan.scans].append((event.time, scan))
    for sight in sights:
        runs = {bisect.bisect(resumes, sight.latest + shift) for shift in (-oldest, oldest)}
        # The couplers may have missed that scan.
        if len(runs) > 1 or not (same := shown.get((runs.pop(), sight.count))):
            continue
        if sight.shown not in (scan for _, scan in same):
            yield Finding("wrong_link", f"{sight} was {same[0][1]} at the sender")
        elif sight.latest - same[-1][0] > oldest:
            yield Finding("stale_link", f"{sight} is valid, but was sent at {same[-1][0]}")


def lapses(listener: History) -> Iterator[tuple[int, int]]:
    """The last valid output before each time that the link was not, and the output after it."""
    for before, after in itertools.pairwise(checks.applied(listener)):
        if is_valid(before) and not is_valid(after):
            yield before.time, after.time
