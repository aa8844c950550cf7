"""What an audit saw from outside. Every time is CLOCK_MONOTONIC, in nanoseconds."""

import collections
import dataclasses

import ledger
import station

Coupler = collections.namedtuple("Coupler", "safe watchdog")


class Controller(
    collections.namedtuple(
        "Controller", "period couplers is_ledger needs_standby recipe_seed", defaults=(None,)
    )
):
    """`recipe_seed` is given for a generated controller that has a witness."""

    @property
    def program(self):
        """The module that knows what it shows, if any does."""
        if self.is_ledger:
            return ledger
        return None if self.recipe_seed is None else station


# A row of `vplc trace`.
Event = collections.namedtuple("Event", "time coupler kind epoch cycle host outputs")

Read = collections.namedtuple("Read", "sent answered cycle values")

# The nth write to a tag, from its first attempt. Without a confirmation the last three are None.
Write = collections.namedtuple("Write", "tag number sent answered cycle copies")

# The highest cycle that `vplc resume` named: the one restored, or how far the couplers had got.
Resume = collections.namedtuple("Resume", "sent cycle")

# A change of program, from the first command to the one that succeeded, or else to NEVER. `spare`
# names the coupler that the controller has in that edition, beside those that it began with.
NEVER = 2**63
Deploy = collections.namedtuple("Deploy", "start end edition spare", defaults=(None,))

# Lamp was certainly forced in the range of cycles `held`, and in none outside `possible`.
Force = collections.namedtuple("Force", "value held possible")

# A time in which something was certainly so. `kind` is one of the names below.
Window = collections.namedtuple("Window", "kind start end")
NO_HOST, ONE_HOST, DISKS_FULL = "no host runs", "one host runs", "every disk is full"
RESTART, RESUME, PAUSED = "a restart from disk", "a resume", "paused by an operator"
PAUSING, START, STOP = "from stop to start", "the start", "the stop"

# What a run saw, apart from the trace. `windows` has the start, each fault and the stop, in order.
# `kills` says of each whether its host had enough primaries to count.
Seen = collections.namedtuple("Seen", "histories findings windows kills answers")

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
    spares: dict = dataclasses.field(default_factory=dict)
    events_complete: bool = True
    not_recomputed: int = 0  # Outputs of scans that no reference run can reach.

    @property
    def couplers(self):
        return self.controller.couplers | self.spares

    def during(self, kind):
        return [window for window in self.windows if window.kind == kind]
