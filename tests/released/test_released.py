"""Today's program opens what each release stored, with every value intact."""

import platform
import shutil
import subprocess

from release_case import HERE, LAST_WRITE, WRITTEN, ReleaseCase

# As `vplc read` prints them. `Passing` is not retained, and the description starts it at 6.
EXPECTED = WRITTEN | {"Mask": "48879", "Passing": "6"}


def is_released_platform() -> bool:
    """A recording names programs by ids that cover the processor family and the maths library."""
    sleef = subprocess.check_output(["pkg-config", "--modversion", "sleef"], text=True)
    return (platform.machine(), sleef.strip()) == ("x86_64", "3.5.1")


class Release010(ReleaseCase):
    stored = HERE / "0.1.0"
    newest_edition = 2

    def take(self, name: str, place: str) -> None:
        shutil.copytree(self.stored / name, self.folder / place)

    def expect(self, **others: str) -> None:
        expected = EXPECTED | others
        self.assertEqual(self.values(*expected), expected)
        logs = "".join(log.read_text() for log in self.folder.glob("logs/*.log"))
        self.assertIn("line", logs)
        self.assertNotRegex(logs, "retained_loss|disk_damaged")

    def test_a_clean_stop_starts_by_itself(self) -> None:
        self.take("stopped", "data")
        plant = self.up()
        self.expect(Starts="2")
        # Today's records now follow the release's in one log.
        self.assertEqual(self.interrupt(plant), 0)
        plant = self.up()
        self.expect(Starts="3")
        self.interrupt(plant)

    def test_a_crash_resumes_with_the_confirmed_write(self) -> None:
        self.take("crashed", "data")
        plant = self.start("up", self.plant)
        self.wait_for(lambda: all(each["up"] for each in self.status()["hosts"].values()), "hosts")
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "line")
        self.wait_until_whole()
        self.expect(Starts="3", **LAST_WRITE)
        self.interrupt(plant)

    def test_the_newest_revision_runs_and_rolls_back(self) -> None:
        self.take("deployed", "data")
        self.take("revisions", "revisions")
        plant = self.up()
        self.expect(Starts="2", Edition=str(self.newest_edition))
        self.run_vplc("deploy", self.plant, "--rollback")
        self.expect(Starts="2", Edition=str(self.newest_edition - 1))
        self.interrupt(plant)

    def test_a_backup_is_restored(self) -> None:
        plant = self.up()
        self.run_vplc("restore", self.plant, "line", self.stored / "backup.st")
        self.expect(Starts="1")
        self.interrupt(plant)

    def test_a_recording_is_traced(self) -> None:
        trace = self.run_vplc("trace", self.stored / "recording").stdout
        stored = (self.stored / "trace.csv").read_text()
        # Later columns follow those that were released.
        rows = [line.split(",") for line in trace.splitlines()]
        columns = stored.splitlines()[0].count(",") + 1
        self.assertEqual("".join(",".join(row[:columns]) + "\n" for row in rows), stored)
        self.assertEqual(rows[0][8:], ["degraded", "sampled_ns", "inputs"])
        for time_ns, _, _, event, _, _, _, _, degraded, sampled_ns, inputs in rows[1:]:
            if event == "applied":
                self.assertIn(degraded, ("0", "1"))
                self.assertTrue(0 < int(sampled_ns) < int(time_ns))
            else:
                self.assertEqual((degraded, sampled_ns), ("", ""))
            if columns < len(rows[0]):
                self.assertEqual(inputs, "")

    def test_a_recording_is_replayed_and_verified(self) -> None:
        if not is_released_platform():
            self.skipTest("the recording is of x86-64 and SLEEF 3.5.1")
        self.take("revisions", "revisions")
        self.take("recording", "recording")
        replay = self.run_vplc("replay", self.plant, "line", self.folder / "recording").stdout
        self.assertEqual(replay, (self.stored / "replay.txt").read_text())
        self.verify(self.folder / "recording")


class Release020(Release010):
    stored = HERE / "0.2.0"
    newest_edition = 4


class Release030(Release020):
    stored = HERE / "0.3.0"


class Release040(Release030):
    stored = HERE / "0.4.0"

    def test_the_tokens_and_the_history_are_kept(self) -> None:
        self.take("deployed", "data")
        self.take("revisions", "revisions")
        plant = self.up()
        tokens = self.run_vplc("token", self.plant, "list").stdout
        self.assertEqual(tokens, (self.stored / "tokens.txt").read_text())
        events = self.run_vplc("events", self.plant, "--json").stdout.splitlines()
        stored = (self.stored / "events.jsonl").read_text().splitlines()
        self.assertLessEqual(set(stored), set(events))
        self.interrupt(plant)

    def test_a_backup_of_the_whole_plant_rebuilds_it(self) -> None:
        shutil.copytree(self.stored / "whole", self.folder, dirs_exist_ok=True)
        plant = self.up()
        self.run_vplc("restore", self.plant, "--all", self.stored / "whole")
        self.expect(Starts="1", Edition=str(self.newest_edition))
        self.interrupt(plant)
