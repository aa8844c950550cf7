"""What an audit saw from outside. Every time is CLOCK_MONOTONIC, in nanoseconds."""

import collections
import dataclasses

Coupler = collections.namedtuple("Coupler", "safe watchdog")
Controller = collections.namedtuple("Controller", "period couplers is_ledger needs_standby")

# A row of `vplc trace`.
Event = collections.namedtuple("Event", "time coupler kind epoch cycle host outputs")

Read = collections.namedtuple("Read", "sent answered cycle values")

# The nth write to a tag, from its first attempt. Without a confirmation the last three are None.
Write = collections.namedtuple("Write", "tag number sent answered cycle copies")

# The highest cycle that `vplc resume` named: the one restored, or how far the couplers had got.
Resume = collections.namedtuple("Resume", "sent cycle")

# A change of the ledgers' program, from the first command to the one that succeeded.
Deploy = collections.namedtuple("Deploy", "start end edition")

# Lamp was certainly forced in the range of cycles `held`, and in none outside `possible`.
Force = collections.namedtuple("Force", "value held possible")

# A time in which something was certainly so. `kind` is one of the names below.
Window = collections.namedtuple("Window", "kind start end")
NO_HOST, ONE_HOST, DISKS_FULL = "no host runs", "one host runs", "every disk is full"
RESTART, RESUME, PAUSED = "a restart from disk", "a resume", "paused by an operator"

# A finding that a slow machine can cause is `late`. All others are wrong on any machine.
Finding = collections.namedtuple("Finding", "kind text late", defaults=(False,))

# BatchTarget counts a client's writes from here, above any initial value.
BATCH_BASE = 100_000_000


@dataclasses.dataclass
class History:
    """One controller's part of the record."""

    controller: Controller
    events: list = dataclasses.field(default_factory=list)
    reads: list = dataclasses.field(default_factory=list)
    writes: list = dataclasses.field(default_factory=list)
    windows: list = dataclasses.field(default_factory=list)
    resumes: list = dataclasses.field(default_factory=list)
    deploys: list = dataclasses.field(default_factory=list)
    forces: list = dataclasses.field(default_factory=list)
    backups: list = dataclasses.field(default_factory=list)
    events_complete: bool = True

    def during(self, kind):
        return [window for window in self.windows if window.kind == kind]
