"""A host that lacks the plant's revision, or a sound copy of it, does no harm."""

import os
import resource
import shutil
import subprocess
import time

from reshape import test_reshape
from plant_case import VPLC
from with_etcd import WithEtcd

GOOD = test_reshape.PROGRAM
WITHDRAWN = GOOD.replace("Setpoint", "Mistake")
# Longer than a host leaves the changing of programs to a deploy, and then takes to begin by itself.
SECONDS_TO_CONVERGE = 13


class AlarmCase(test_reshape.ReshapeCase):
    def alarms(self, host):
        return " ".join(self.status()["hosts"][host].get("alarms", []))

    def wait_for_alarm(self, host, words):
        self.wait_for(lambda: words in self.alarms(host), f"the alarm '{words}' on {host}")

    def stop_hosts(self):
        for process in self.servers.values():
            process.terminate()
        for process in self.servers.values():
            self.assertEqual(process.wait(), 0)

    def deploy_with_no_copy(self, *options):
        """As on a machine that has no copy of a revision, and so begins another line of them."""
        shutil.rmtree(self.folder / "cache", ignore_errors=True)
        folders = [self.folder / "data" / name for name in self.hosts]
        away = {each: each.rename(self.folder / f"away-{each.name}") for each in folders}
        said = self.deploy("--stopped", *options)
        for folder, moved in away.items():
            moved.rename(folder)
        return said

    def start_hosts(self, *options):
        self.servers = {name: self.start("host", self.plant, name, *options) for name in self.hosts}


class AlarmEtcdCase(WithEtcd, AlarmCase):
    def lay_out(self):
        self.lines["steady"]["hosts"] = ["a", "b", "c"]

    def setUp(self):
        super().setUp()
        self.heading += self.place_etcd()
        self.lay_out()
        self.describe()
        (self.etcd,) = self.start_etcd()
        self.start_apart()
        self.wait_until_whole()
        self.deploy()

    def kill_etcd(self):
        self.etcd.kill()
        self.etcd.wait()

    def forget_the_deploy(self):
        """As if it had been made on a machine with no host."""
        for pattern in ("cache/revision-*.json", "data/*/revisions/delivered.json"):
            for copy in self.folder.glob(pattern):
                copy.unlink()


class EtcdTest(AlarmEtcdCase):
    def test_a_host_that_missed_a_rollback_neither_changes_nor_starts_the_program(self):
        (self.folder / "counter.st").write_text(WITHDRAWN)
        self.deploy("--accept-loss")
        self.kill("a")
        self.wait_for_copy("steady", "b")
        self.deploy("--rollback", "--accept-loss")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        self.kill_etcd()
        self.servers["a"] = self.start("host", self.plant, "a")
        self.assertEqual(self.primary_of("steady", seat=0), "a")
        until = time.monotonic() + SECONDS_TO_CONVERGE
        while time.monotonic() < until:
            self.assertEqual(self.read("steady", "Setpoint"), 4711)
            time.sleep(0.2)
        self.wait_for_alarm("a", "it lacks revision 3")

        # Alone, it has only its stored state to go by.
        self.run_vplc("drain", self.plant, "c")
        self.stop_hosts()
        self.servers["a"] = self.start("host", self.plant, "a")
        self.wait_for_alarm("a", "it lacks revision 3")
        for name in "bc":
            self.start("host", self.plant, name)
        self.start_etcd()
        self.wait_for_state("protected")
        self.wait_for(lambda: not self.alarms("a"), "the end of the alarm")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)

    def test_keys_are_not_replaced_by_an_outdated_copy_of_the_revision(self):
        (copy,) = self.folder.glob("cache/revision-*.json")
        older = copy.read_bytes()
        self.heading += "# Edited\n"
        self.deploy()
        self.kill_etcd()
        copy.write_bytes(older)
        refusal = self.run_vplc("rekey", self.plant, statuses=(1,)).stderr
        self.assertIn("which this machine cannot get", refusal)

    def test_a_revision_that_comes_late_waits_until_the_controller_is_stopped(self):
        self.stop_hosts()
        self.lines["steady"]["period"] = "60ms"
        self.deploy("--stopped")
        self.kill_etcd()
        self.forget_the_deploy()
        self.start_hosts()
        self.wait_until_whole()
        self.start_etcd()
        self.wait_for_alarm("a", "revision 2 rebuilds steady, which is running")
        self.wait_for_state("protected")
        scans = self.read("steady", "Scans")
        # It may end before it answers.
        self.run_vplc("stop", self.plant, "steady", statuses=(0, 1))
        self.wait_for(lambda: not any(map(self.alarms, self.hosts)), "the revision")
        self.revive("steady")
        self.assertGreater(self.read("steady", "Scans"), scans)


class FolderTest(AlarmCase):
    def test_a_damaged_copy_of_a_revision_is_fetched_again(self):
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        self.kill("a")
        copy = self.folder / "data" / "a" / "revisions" / "1.json"
        sound = copy.read_bytes()
        copy.write_bytes(sound[:-20])
        process = self.start("host", self.plant, "a")
        self.wait_for(lambda: process.poll() or self.status()["hosts"]["a"]["up"], "its start")
        self.assertEqual(copy.read_bytes(), sound)

    def test_a_number_that_is_given_out_again_is_another_revision(self):
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        self.stop_hosts()
        shutil.rmtree(self.folder / "revisions")
        (self.folder / "counter.st").write_text(GOOD.replace("Run :", "Fresh, Run :", 1))
        self.assertIn("Revision 1 is in effect", self.deploy_with_no_copy())
        self.start_hosts()
        self.wait_until_whole()
        self.assertEqual(self.read("steady", "Fresh"), 0)

    def test_a_host_whose_disk_refuses_the_revision_starts_nothing(self):
        self.deploy("--stopped")
        self.start_apart()
        self.wait_until_whole()
        self.stop_hosts()
        bulk = f"(* {os.urandom(100_000).hex()} *)"
        (self.folder / "counter.st").write_text(GOOD.replace("Run + 1", "Run + 2") + bulk)
        self.deploy("--stopped")

        def fill_disk():
            resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))

        command = [VPLC, "host", self.plant, "a"]
        host = subprocess.Popen(command, stderr=subprocess.DEVNULL, preexec_fn=fill_disk)
        self.addCleanup(host.wait)
        self.addCleanup(host.kill)
        self.wait_for_alarm("a", "it cannot follow the revisions")
        self.assertIn("it lacks revision 2", self.alarms("a"))

    def test_a_spare_whose_disk_refuses_the_sources_holds_up_no_deploy_and_still_boots(self):
        self.hosts["d"] = 4
        self.lines["steady"] |= {"standbys": 1, "hosts": ["a", "b", "c", "d"]}
        self.deploy("--stopped")
        self.start_apart()
        self.wait_until_whole()
        self.interrupt(self.servers.pop("d"))

        def start_on_a_full_disk():
            def fill_disk():
                resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))

            command = [VPLC, "host", self.plant, "d"]
            host = subprocess.Popen(command, stderr=subprocess.DEVNULL, preexec_fn=fill_disk)
            self.addCleanup(host.wait)
            self.addCleanup(host.kill)
            self.wait_for_hosts()
            return host

        host = start_on_a_full_disk()
        # The revision is compressed, and so fits.
        edited = GOOD.replace("Run :", "Fresh, Run :", 1) + f"(* {'x' * 200_000} *)"
        (self.folder / "counter.st").write_text(edited)
        self.deploy()
        self.assertEqual(self.read("steady", "Fresh"), 0)
        host.kill()
        host.wait()
        start_on_a_full_disk()
        self.wait_for_alarm("d", "its disk does not take the newest revision")

    def test_a_deploy_that_would_reach_only_some_hosts_records_nothing(self):
        self.start_apart()
        self.interrupt(self.servers["c"])
        self.start("host", self.plant, "c", "--revisions", self.folder / "elsewhere")
        self.wait_until_whole()
        self.assertRegex(self.deploy(status=1), "do not share .*: c. ")
        self.assertEqual(self.revisions(), [])

    def test_a_copy_of_the_revisions_does_not_pass_for_the_shared_folder(self):
        self.deploy("--stopped")
        shutil.copytree(self.folder / "revisions", self.folder / "copy")
        self.start_apart()
        self.interrupt(self.servers["c"])
        self.start("host", self.plant, "c", "--revisions", self.folder / "copy")
        self.wait_until_whole()
        before = self.revisions()
        (self.folder / "counter.st").write_text(GOOD.replace("Run + 1", "Run + 2"))
        self.assertRegex(self.deploy(status=1), "do not share .*: c. ")
        self.assertEqual(self.revisions(), before)

    def test_the_revisions_of_another_plant_in_the_folder_are_not_taken(self):
        self.deploy("--stopped")
        other = self.folder / "other.toml"
        text = self.plant.read_text().replace('"mill"', '"trial"').replace(":4100", ":5100")
        other.write_text(text.replace("steady", "tried"))
        said = self.run_vplc("status", other, statuses=(0, 1))
        self.assertIn("tried", said.stdout)
        self.assertIn("another plant's", self.run_vplc("deploy", other, statuses=(1,)).stderr)

    def test_a_deploy_with_no_changes_brings_the_hosts_their_code(self):
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        code = self.folder / "data" / "a" / "revisions" / "code"
        shutil.rmtree(code, ignore_errors=True)
        self.assertIn("No changes", self.deploy())
        self.assertEqual(len(list(code.glob("*"))), 1)
