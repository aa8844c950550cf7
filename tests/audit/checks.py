"""Judges one controller's history against the promises. No check depends on the machine's speed."""

import bisect
import collections
import itertools

import ledger
import record
from record import Finding

# The kernel stamps a frame a moment after it is sent, and on another clock than the trace's.
STAMP_TOLERANCE = 5_000_000

# One scan, as a coupler or a client saw it. It was seen between `earliest` and `latest`.
Sight = collections.namedtuple("Sight", "cycle earliest latest count writes shown")


def check(history):
    sights = sorted(seen_scans(history), key=lambda sight: (sight.cycle, sight.latest))
    return [
        *check_couplers(history),
        *check_owners(history),
        *check_reference(sights),
        *check_succession(history, sights),
        *check_editions(history, sights),
        *check_writes(history, sights),
        *check_reads(history, sights),
        *check_forces(history, sights),
        *check_backups(history, sights),
        *check_windows(history),
        *check_resumes(history),
    ]


def applied(history):
    return [event for event in history.events if event.kind == "applied"]


def events_by_coupler(history):
    couplers = {name: [] for name in history.controller.couplers}
    for event in history.events:
        couplers[event.coupler].append(event)
    return couplers


def ledger_sight(cycle, earliest, latest, shown):
    writes = {"Mail[0]": shown.taken0, "Mail[1]": shown.taken1, "Recipe": shown.recipe}
    return Sight(cycle, earliest, latest, shown.scans, writes, shown)


def seen_scans(history):
    if not history.controller.is_ledger:
        for read in history.reads:
            produced, target = read.values
            writes = {"BatchTarget": max(0, target - record.BATCH_BASE)}
            yield Sight(read.cycle, read.sent, read.answered, produced, writes, None)
        return
    for read in history.reads:
        yield ledger_sight(read.cycle, read.sent, read.answered, ledger.Shown(*read.values))
    for event in applied(history):
        yield ledger_sight(event.cycle, event.time, event.time, ledger.from_outputs(event.outputs))


def check_couplers(history):
    for name, events in events_by_coupler(history).items():
        safe, watchdog = history.controller.couplers[name]
        frames = [event for event in events if event.kind == "applied"]
        for before, after in itertools.pairwise(frames):
            if after.cycle <= before.cycle or after.epoch < before.epoch:
                yield Finding("order", f"{before} and then {after}")
        for before, after in itertools.pairwise(events):
            if before.kind == "applied" and after.time - before.time > watchdog + STAMP_TOLERANCE:
                yield Finding("stale_output", f"{before} was held until {after}")
        for event in events:
            if event.kind == "safe" and event.outputs != safe:
                yield Finding("wrong_safe_value", f"{event} instead of {safe}")
        if events and history.events_complete and events[-1].kind == "applied":
            yield Finding("stale_output", f"{events[-1]} outlived the plant")


def check_owners(history):
    owners = {}
    for event in applied(history):
        if owners.setdefault(event.epoch, event.host) != event.host:
            yield Finding("two_owners", f"{event} in the epoch of {owners[event.epoch]}")


def check_reference(sights):
    reference = ledger.Reference()
    for sight in (sight for sight in sights if sight.shown):
        shown = sight.shown
        if shown.walk != (walk := reference.walk(shown)):
            yield Finding("wrong_output", f"{sight} should have walk={walk}")
        if shown.age != ledger.FIRST_AGE + shown.scans - shown.changed_at + 1:
            yield Finding("wrong_change", f"{sight} did not start its new variable afresh")
        if shown.digest != ledger.digest(shown.recipe):
            yield Finding("torn_write", f"{sight} has no whole recipe")
        expected = (ledger.folded(shown.taken0), ledger.folded(shown.taken1))
        if (shown.folded0, shown.folded1) != expected:
            yield Finding("not_once", f"{sight} did not take each write once and in order")


def between(history, kind, before, after):
    windows = history.during(kind)
    return any(before.earliest <= each.end and each.start <= after.latest for each in windows)


def check_succession(history, sights):
    """Each scan that anybody saw must follow from the one before, unless an operator resumed."""
    for before, after in itertools.pairwise(sights):
        pair = f"{before} and then {after}"
        if before.cycle == after.cycle:
            if (before.count, before.writes, before.shown) != (
                after.count, after.writes, after.shown
            ):
                yield Finding("split_history", pair)
            continue
        if between(history, record.RESUME, before, after):
            continue
        if after.count < before.count:
            yield Finding("lost_count", pair)
        elif any(after.writes[tag] < number for tag, number in before.writes.items()):
            yield Finding("lost_write", pair)
        elif after.shown:
            scans, cycles = after.count - before.count, after.cycle - before.cycle
            if scans > cycles:
                yield Finding("repeated_scan", pair)
            elif not between(history, record.RESTART, before, after):
                if scans == 0:
                    yield Finding("lost_count", pair)
                elif after.shown.since_start - before.shown.since_start != scans:
                    yield Finding("cold_takeover", pair)


def check_editions(history, sights):
    """A program changes once for each deploy, at one scan, and before the command succeeds."""
    if not history.controller.is_ledger:
        return
    editions = [0, *(deploy.edition for deploy in history.deploys)]
    starts = [deploy.start for deploy in history.deploys]
    ends = [deploy.end for deploy in history.deploys]
    for read in history.reads:
        allowed = editions[bisect.bisect(ends, read.sent):bisect.bisect(starts, read.answered) + 1]
        if ledger.Shown(*read.values).edition not in allowed:
            yield Finding("wrong_program", f"{read} should be of an edition in {allowed}")
    revision = 0
    for before, after in itertools.pairwise(sights):
        old, new, pair = before.shown, after.shown, f"{before} and then {after}"
        if new.edition != old.edition:
            begun = editions[:bisect.bisect(starts, after.latest) + 1]
            if new.edition in begun[revision + 1:]:
                revision = begun.index(new.edition, revision + 1)
            else:
                yield Finding("wrong_program", f"no deploy explains {pair}")
        if not between(history, record.RESUME, before, after):
            changed = old.scans < new.changed_at <= new.scans
            if not (changed if new.edition != old.edition else new.changed_at == old.changed_at):
                yield Finding("wrong_change", pair)


def check_writes(history, sights):
    """A tag has one writer, who numbers its writes and starts none before the last is confirmed."""
    for tag in {tag for sight in sights[:1] for tag in sight.writes}:
        writes = [write for write in history.writes if write.tag == tag]
        sent = [write.sent for write in writes]
        cycles = [write.cycle for write in writes if write.cycle is not None]
        if cycles != sorted(cycles):
            yield Finding("order", f"writes of {tag} were confirmed in falling cycles")
        for sight in sights:
            confirmed = bisect.bisect_right(cycles, sight.cycle)
            if sight.writes[tag] < confirmed:
                yield Finding("lost_write", f"{sight} lacks {writes[confirmed - 1]}")
            if sight.writes[tag] > bisect.bisect_right(sent, sight.latest + STAMP_TOLERANCE):
                yield Finding("not_once", f"{sight} has more writes of {tag} than were sent")


def check_reads(history, sights):
    """No read is older than a scan that anybody had seen before it was sent."""
    known = [(sight.latest, sight.cycle) for sight in sights]
    known += [(event.time + STAMP_TOLERANCE, event.cycle) for event in applied(history)]
    known += [(write.answered, write.cycle) for write in history.writes if write.answered]
    known.sort()
    newest = [0, *itertools.accumulate((cycle for _, cycle in known), max)]
    for read in history.reads:
        cycle = newest[bisect.bisect_left(known, (read.sent, 0))]
        if read.cycle < cycle:
            yield Finding("stale_read", f"{read} was sent after cycle {cycle} had been seen")


def check_forces(history, sights):
    for sight in (sight for sight in sights if sight.shown):
        held = [force.value for force in history.forces if sight.cycle in force.held]
        possible = [force.value for force in history.forces if sight.cycle in force.possible]
        if sight.shown.lamp not in (held or [0, *possible]):
            yield Finding("wrong_force", f"{sight} despite {history.forces}")


def check_backups(history, sights):
    """A backup has the values that couplers and readers saw in the scan that it names."""
    seen = {sight.cycle: sight.shown for sight in sights}
    for cycle, saved in history.backups:
        if cycle in seen and saved != seen[cycle]._replace(since_start=None, lamp=None):
            yield Finding("wrong_backup", f"cycle {cycle} has {saved}, but showed {seen[cycle]}")


def check_windows(history):
    def frames(window):
        start, end = window.start + STAMP_TOLERANCE, window.end - STAMP_TOLERANCE
        return [event for event in applied(history) if start < event.time < end]

    def confirmed(window):
        answered = [write for write in history.writes if write.answered]
        return [each for each in answered if window.start < each.sent < each.answered < window.end]

    for window in history.during(record.NO_HOST):
        for event in frames(window)[:1]:
            yield Finding("not_safe", f"{event} while {window.kind}")
    for window in history.during(record.PAUSED):
        # The scan before the pause may still be on its way.
        if len({event.cycle for event in frames(window)}) > 1:
            yield Finding("not_safe", f"{frames(window)[-1]} while {window.kind}")
    for window in history.during(record.DISKS_FULL):
        for write in confirmed(window):
            yield Finding("unsaved_write", f"{write} while {window.kind}")
    for window in history.during(record.ONE_HOST):
        for write in confirmed(window):
            if write.copies != 1:
                yield Finding("unflagged", f"{write} while {window.kind}")
        # The last scan that both copies held may still be released.
        if history.controller.needs_standby and len({each.cycle for each in frames(window)}) > 1:
            yield Finding("ran_unprotected", f"{frames(window)[-1]} while {window.kind}")


def check_resumes(history):
    """A resume must own up to every cycle that a coupler applied and has not forgotten."""
    for resume, events in itertools.product(history.resumes, events_by_coupler(history).values()):
        earlier = [event for event in events if event.time < resume.sent and event.kind != "safe"]
        if earlier and earlier[-1].kind == "applied" and earlier[-1].cycle > resume.cycle:
            yield Finding("hidden_loss", f"{resume} after {earlier[-1]}")


def long_gaps(history):
    """When each wait of over two periods for an output began, and its length in periods."""
    period = history.controller.period
    for events in events_by_coupler(history).values():
        times = [event.time for event in events if event.kind == "applied"]
        for before, after in itertools.pairwise(times):
            if after - before > 2 * period:
                yield before, (after - before) / period
