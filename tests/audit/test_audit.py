"""Audits two small plants, and shows that the checks catch a doctored record."""

import copy
import unittest

import checks
import ledger
import record
import run
from loopback import own_folder
from plant import write_description


def audit(size, kinds):
    with own_folder(lambda folder: write_description(folder, *run.PLANTS[size])) as folder:
        return run.audit(folder, kinds, seed=1, watched=3)


def wrong(result):
    return [finding for finding in result.findings if not finding.late][:10]


class GeneratedPlant(unittest.TestCase):
    def test_keeps_every_promise(self):
        kinds = ["kill", "freeze", "empty_disk", "troubled_drain", "reboot", "pause", "both",
                 "replace_host"]
        self.assertEqual(wrong(audit("small", kinds)), [])


class Ledgers(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        kinds = ["rollback", "force", "old_disk", "damaged_disk", "alone", "all_disks_full",
                 "power_loss"]
        cls.result = audit("ledgers", kinds)

    def setUp(self):
        self.history = copy.deepcopy(self.result.histories["ledger-a"])
        self.events = self.history.events
        self.frames = [at for at, event in enumerate(self.events) if event.kind == "applied"]
        self.last = self.frames[-1]

    def assert_found(self, kind):
        self.assertIn(kind, {finding.kind for finding in checks.check(self.history)})

    def change_event(self, at, **fields):
        self.events[at] = self.events[at]._replace(**fields)

    def append_scan(self, **changes):
        """Adds the scan after the last, with those numbers moved by so much."""
        event = max(checks.applied(self.history), key=lambda each: each.cycle)
        sight = max(checks.seen_scans(self.history), key=lambda each: each.cycle)
        changes = {"scans": 1, "since_start": 1, "age": 1, **changes}
        moved = {name: getattr(sight.shown, name) + change for name, change in changes.items()}
        outputs = ledger.OUTPUTS.pack(*sight.shown._replace(**moved)).hex()
        self.events.append(event._replace(cycle=sight.cycle + 1, outputs=outputs))
        self.history.windows.clear()
        self.history.reads = [read for read in self.history.reads if read.cycle == sight.cycle]
        self.events[:-1] = [each for each in self.events[:-1] if each.cycle == sight.cycle]

    def test_keep_every_promise(self):
        self.assertEqual(wrong(self.result), [])

    def test_a_repeated_frame_is_found(self):
        self.events.insert(self.last, self.events[self.last])
        self.assert_found("order")

    def test_a_second_owner_is_found(self):
        self.events.append(self.events[self.last]._replace(host="another"))
        self.assert_found("two_owners")

    def test_a_missing_trip_is_found(self):
        self.events[:] = checks.applied(self.history)
        self.assert_found("stale_output")

    def test_a_wrong_safe_value_is_found(self):
        self.change_event(-1, outputs="00")
        self.assert_found("wrong_safe_value")

    def test_a_wrong_output_is_found(self):
        shown = ledger.from_outputs(self.events[self.last].outputs)
        outputs = ledger.OUTPUTS.pack(*shown._replace(walk=shown.walk ^ 1)).hex()
        self.change_event(self.last, outputs=outputs)
        self.assert_found("wrong_output")

    def test_scans_that_do_not_follow_are_found(self):
        for kind, changes in {
            "lost_count": {"scans": -1},
            "repeated_scan": {"scans": 2},
            "cold_takeover": {"since_start": -1},
            "not_once": {"taken0": 1},
            "lost_write": {"taken1": -1},
            "torn_write": {"digest": 1},
            "wrong_force": {"lamp": 1},
            "wrong_program": {"edition": 9},
            "wrong_change": {"changed_at": 1, "age": 0},
        }.items():
            with self.subTest(kind):
                self.setUp()
                self.append_scan(**changes)
                self.assert_found(kind)

    def test_a_confirmed_write_that_never_entered_is_found(self):
        write = next(each for each in self.history.writes if each.cycle)
        self.history.writes.insert(0, write)
        self.assert_found("lost_write")

    def test_an_old_answer_to_a_new_read_is_found(self):
        first, last = self.history.reads[0], self.history.reads[-1]
        self.history.reads.append(first._replace(sent=last.sent, answered=last.answered))
        self.assert_found("stale_read")

    def test_a_read_of_another_history_is_found(self):
        first, last = self.history.reads[0], self.history.reads[-1]
        self.history.reads.append(last._replace(values=first.values))
        self.assert_found("split_history")

    def test_a_deploy_that_changed_nothing_is_found(self):
        self.history.deploys.append(record.Deploy(*[self.history.reads[-1].sent - 1] * 2, 9))
        self.assert_found("wrong_program")

    def test_a_force_that_did_not_hold_is_found(self):
        self.history.forces.append(record.Force(7, range(2**63), range(2**63)))
        self.assert_found("wrong_force")

    def test_a_backup_of_two_scans_is_found(self):
        read = self.history.reads[-1]
        saved = ledger.Shown(*read.values)._replace(since_start=None, lamp=None)
        self.history.backups = [(read.cycle, saved)]
        self.assertEqual(checks.check(self.history), [])
        self.history.backups = [(read.cycle, saved._replace(scans=saved.scans + 1))]
        self.assert_found("wrong_backup")

    def test_a_resume_that_hides_a_loss_is_found(self):
        self.history.resumes.append(record.Resume(self.events[self.last].time + 1, 1))
        self.assert_found("hidden_loss")

    def test_what_cannot_happen_in_a_window_is_found(self):
        self.history.controller = self.history.controller._replace(needs_standby=True)
        for window, kind in (
            (record.NO_HOST, "not_safe"),
            (record.PAUSED, "not_safe"),
            (record.DISKS_FULL, "unsaved_write"),
            (record.ONE_HOST, "unflagged"),
            (record.ONE_HOST, "ran_unprotected"),
        ):
            with self.subTest(kind):
                self.history.windows = [record.Window(window, 0, 2**63)]
                self.assert_found(kind)
