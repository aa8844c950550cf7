"""The files of a data folder count only for their own plant, host and run."""

import base64
import json
import shutil

from deploy.test_behind import AlarmEtcdCase
from deploy.test_etcd_troubles import DIRECT
from reshape.test_healing import HealingCase
from reshape.test_replaced_hosts import HostsCase


class MixedUpTest(HostsCase):
    def lay_out(self):
        self.lines["lone"] = {"port": 2, "hosts": ["a"], "standbys": 0}

    def describe(self):
        super().describe()
        self.controllers = ["steady"]

    def swap_folders(self):
        for old, new in ("ax", "ba", "xb"):
            (self.folder / "data" / old).rename(self.folder / "data" / new)

    def test_another_hosts_folder_is_a_lost_disk_and_loses_nothing_by_that(self):
        self.run_vplc("write", self.plant, "lone", "Setpoint", "222")
        self.stop_hosts()
        self.swap_folders()
        self.start_hosts()
        self.wait_for_alarm("a", "its data folder was another host's")
        self.wait_for_state("lost", ["lone"])
        self.assertIn("--force", self.run_vplc("resume", self.plant, "lone", statuses=(1,)).stderr)
        self.stop_hosts()
        self.swap_folders()
        self.start_hosts()
        self.wait_for_state("lost", ["lone"])
        self.run_vplc("resume", self.plant, "lone", "--force")
        self.assertEqual(self.read("lone", "Setpoint"), 222)


class OtherPlantTest(HostsCase):
    def test_its_tokens_and_amendments_go_whether_or_not_its_log_is_there(self):
        self.run_vplc("token", self.plant, "issue", "guest", "--file", self.folder / "guest")
        data = self.folder / "data"
        self.wait_for(lambda: len(list(data.glob("*/tokens.json"))) == 3, "all lists")
        self.stop_hosts()
        for name in ("keys", "revisions"):
            shutil.rmtree(self.folder / name)
        self.run_vplc("check", self.plant)
        for host in self.hosts:
            (data / host / "amendments").write_text("another plant's")
        for host in "ab":
            (data / host / "retained.log").unlink()
        self.run_vplc("format", self.plant, "a")
        self.start_hosts()
        self.wait_for_hosts()
        self.assertNotIn("guest", self.run_vplc("token", self.plant, "list").stdout)
        self.assertEqual(len(list(data.glob("*/foreign-*/amendments"))), 3)


class RebuildTest(HealingCase):
    def stop_all(self):
        for process in *self.servers.values(), self.field:
            process.kill()
            process.wait()

    def test_healing_from_before_it_takes_no_seat(self):
        self.use_hosts("abcde")
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        gone = self.kill_primary()
        spare = self.primary_of("steady")
        self.stop_all()
        data = self.folder / "data"
        old = shutil.move(data / spare, self.folder / "old")
        shutil.rmtree(data)
        for host in self.hosts:
            self.run_vplc("format", self.plant, host)
        self.start_apart()
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "222")
        self.kill(spare)
        shutil.rmtree(data / spare)
        shutil.move(old, data / spare)
        self.servers[spare] = self.start("host", self.plant, spare)
        self.wait_for(lambda: self.seats() == set(self.hosts), "the seats to be restated")
        self.wait_for_copy("steady", gone)
        self.assertNotIn("stand_ins", self.status_of("steady"))
        self.assertEqual(self.read("steady", "Setpoint"), 222)


class PutBack:
    """Its `notes` are those that the hosts have left of their logs."""

    def test_disks_that_are_all_put_back_start_nothing(self):
        self.stop_hosts()
        data = self.folder / "data"
        copy = shutil.copytree(data, self.folder / "copy")
        self.start_hosts()
        self.wait_until_whole()
        self.run_vplc("stop", self.plant, "steady")
        earlier = self.notes()
        self.wait_for(lambda: len(self.notes() - earlier) == 3, "a note of each host")
        self.stop_hosts()
        shutil.rmtree(data)
        shutil.move(copy, data)
        self.start_hosts()
        self.wait_for(lambda: "was an older copy" in str(self.status()["hosts"]["a"]), "the alarm")
        self.wait_for_state("lost")
        refused = self.run_vplc("resume", self.plant, "steady", statuses=(1,))
        self.assertIn("--force", refused.stderr)


class OldFoldersTest(PutBack, HostsCase):
    """There is no etcd, and only the data folders go back."""

    keeps_notes_of_disks = True

    def notes(self):
        return {note.read_text() for note in self.folder.glob("cache/disk-of-?")}

    def test_no_power_cut_or_restart_passes_for_that(self):
        earlier = self.notes()
        self.wait_for(lambda: len(self.notes() - earlier) == 3, "a note of each host")
        for host in "abc":
            self.kill(host)
        self.start_hosts()
        self.wait_for_hosts()
        self.assertNotIn("was an older copy", str(self.status()))
        self.stop_hosts()
        self.start_hosts()
        self.wait_for_hosts()
        self.assertNotIn("was an older copy", str(self.status()))


class SnapshotTest(PutBack, AlarmEtcdCase):
    def notes(self):
        request = {"key": b"/vplc/mill/disk/", "range_end": b"/vplc/mill/disk0"}
        body = json.dumps({key: base64.b64encode(text).decode() for key, text in request.items()})
        with DIRECT.open(self.clients[0] + "/v3/kv/range", body.encode()) as answer:
            return {each["value"] for each in json.load(answer).get("kvs", [])}
