"""Today's program opens what each release stored, with every value intact."""

import json
import platform
import shutil
import subprocess

from loopback import leave_the_network
from release_case import AS_READ, ETCD_IP, HERE, LAST_WRITE, ReleaseCase, ask_etcd
from with_etcd import WithEtcd

# `Passing` is not retained, and the description starts it at 6.
EXPECTED = AS_READ | {"Passing": "6"}


def setUpModule() -> None:
    """As root, it need not take turns with other runs on the stored addresses."""
    leave_the_network()


def is_released_platform() -> bool:
    """A recording names programs by ids that cover the processor family and the maths library."""
    sleef = subprocess.check_output(["pkg-config", "--modversion", "sleef"], text=True)
    return (platform.machine(), sleef.strip()) == ("x86_64", "3.5.1")


class Release010(ReleaseCase):
    stored = HERE / "0.1.0"
    newest_edition = 2
    has_indexes = False

    def take(self, name: str, place: str) -> None:
        shutil.copytree(self.stored / name, self.folder / place)

    def expect(self, **others: str) -> None:
        expected = EXPECTED | others
        self.assertEqual(self.values(*expected), expected)
        logs = "".join(log.read_text() for log in self.folder.glob("logs/*.log"))
        self.assertIn("line", logs)
        self.assertNotRegex(logs, "retained_loss|disk_damaged")

    def restore(self, *arguments: object) -> None:
        if not self.has_indexes:
            refusal = self.run_vplc("restore", self.plant, *arguments, statuses=(1, 2))
            self.assertIn("add --by-position", refusal.stderr)
            self.assertEqual(self.values("Setpoint"), {"Setpoint": "0"})
            arguments += ("--by-position",)
        self.run_vplc("restore", self.plant, *arguments)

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

    def test_a_commit_leaves_its_program_and_values_alone(self) -> None:
        self.take("deployed", "data")
        self.take("revisions", "revisions")
        plant = self.up()
        answer = self.run_vplc("upgrade", self.plant, "--commit").stdout
        self.assertIn("no way back", answer)
        self.expect(Starts="2", Edition=str(self.newest_edition))
        self.assertEqual(self.interrupt(plant), 0)
        plant = self.up()
        self.expect(Starts="3", Edition=str(self.newest_edition))
        self.interrupt(plant)

    def test_a_backup_is_restored(self) -> None:
        plant = self.up()
        self.restore("line", self.stored / "backup.st")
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
        self.expect_listings(self.stored)
        self.interrupt(plant)

    def test_a_backup_of_the_whole_plant_rebuilds_it(self) -> None:
        shutil.copytree(self.stored / "whole", self.folder, dirs_exist_ok=True)
        plant = self.up()
        self.run_vplc("restore", self.plant, "--all", self.stored / "whole")
        self.expect(Starts="1", Edition=str(self.newest_edition))
        self.interrupt(plant)

    def test_a_backup_of_the_whole_plant_vouches_only_for_its_own_program(self) -> None:
        plant = self.up()
        self.deploy(9)
        self.restore("--all", self.stored / "whole")
        self.expect(Starts="1", Edition="9")
        self.interrupt(plant)


class Release050(WithEtcd, Release040):
    stored = HERE / "0.5.0"
    has_indexes = True

    def open_whole_plant(self, name: str, edition: int) -> None:
        shutil.rmtree(self.folder / "keys")
        shutil.copytree(self.stored / name, self.folder, dirs_exist_ok=True)
        # Git keeps no modes.
        for secret in [*self.folder.glob("keys/*"), self.folder / "kept", self.folder / "revoked"]:
            secret.chmod(0o600)
        plant = self.start("up", self.plant)
        self.wait_for_hosts()
        self.wait_for_state("stopped")
        self.expect(Starts="1", Edition=str(edition))
        self.expect_listings(self.folder)
        self.expect_tokens_to_hold()
        self.run_vplc("start", self.plant, "line")
        self.wait_until_whole()
        self.assertEqual(self.read("line", "Starts"), 2)
        self.assertNotIn("locked_couplers", self.status_of("line"))
        if edition > 1:
            self.run_vplc("deploy", self.plant, "--rollback")
            self.assertEqual(self.read("line", "Edition"), edition - 1)
        self.assertEqual(self.interrupt(plant), 0)

    def test_every_file_of_a_plant_that_runs_from_files(self) -> None:
        self.open_whole_plant("plant", edition=1)

    def test_every_file_of_a_deployed_plant(self) -> None:
        self.open_whole_plant("plant-deployed", edition=3)

    def test_every_file_and_key_of_a_plant_with_etcd(self) -> None:
        self.place_etcd(ETCD_IP)
        self.start_etcd()
        for key, value in json.loads((self.stored / "etcd.json").read_text()).items():
            ask_etcd("put", {"key": key, "value": value})
        self.open_whole_plant("plant-etcd", edition=3)


class Release060(Release050):
    stored = HERE / "0.6.0"

    def take(self, name: str, place: str) -> None:
        """Its logs name their plant."""
        shutil.copyfile(self.stored / "plant.id", self.folder / "keys" / "plant.id")
        super().take(name, place)


class Release070(Release060):
    stored = HERE / "0.7.0"

    def test_a_pull_spares_what_the_running_rules_pass_over(self) -> None:
        self.take("deployed", "data")
        self.take("revisions", "revisions")
        plant = self.up()
        application = self.folder / "Line.iecapp^"
        application.mkdir()
        (self.folder / "line.st").rename(application / "line.st")
        (application / "Sort.enum").write_text("TYPE Sort : (Milk, Juice) INT; END_TYPE\n")
        self.rewrite_plant(self.plant.read_text().replace("line.st", application.name))
        self.run_vplc("deploy", self.plant, "--overwrite", "--accept-loss")
        self.run_vplc("upgrade", self.plant, "--commit")
        self.run_vplc("deploy", self.plant)
        self.run_vplc("deploy", self.plant, "--rollback")
        self.run_vplc("pull", self.plant)
        self.assertTrue((application / "Sort.enum").exists())
        self.interrupt(plant)


class Release080(Release070):
    stored = HERE / "0.8.0"
