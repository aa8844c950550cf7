"""What else may happen in an upgrade from the program that $RELEASED names to $VPLC."""

import json
import shutil
import signal
import subprocess
import urllib.request

from known_bug import known_bug
from plant_case import VPLC, own_network
from release_case import AS_READ, HERE, WRITTEN, WithLine
from two_releases import RELEASED, TwoReleases, with_release
from with_etcd import WithEtcd

HOSTS = ("host1", "host2", "host3")


class LineCase(WithLine, TwoReleases):
    """The release runs a line from its files."""

    def write_plant(self):
        address = f"{own_network(self.folder)}9:4200"
        segment = f'[[controller.segment]]\naddress = "{address}"\ncouplers = ["2/2"]\n'
        keys = 'period = "100ms"\nwatchdog = "20s"\nstandbys = 2\n'
        self.write_small_plant((HERE / "line.st").read_text(), keys + segment)

    def prepare(self):
        pass

    def setUp(self):
        self.hosts = {}
        with with_release():
            super().setUp()
            self.prepare()
            for host in HOSTS:
                self.format_once(self.plant, host)
            self.start_plant(RELEASED)
            self.wait_until_whole()
            self.write(WRITTEN)

    def start_plant(self, program):
        self.launch(program, "field", "field")
        for host in HOSTS:
            self.launch(program, host)
        self.wait_for_hosts()

    def restart_plant(self, program, by=signal.SIGTERM):
        self.end(*HOSTS, by=by)
        self.end("field", by=by)
        self.start_plant(program)

    def expect(self, starts, edition=1):
        self.wait_until_whole()
        expected = AS_READ | {"Starts": str(starts), "Edition": str(edition)}
        self.assertEqual(self.values(*expected), expected)

    def edition(self):
        """The id of the program that runs."""
        token = (self.folder / "keys" / "read.token").read_text().strip()
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        direct.addheaders = [("Authorization", f"Bearer {token}")]
        found = []

        def ask_primary():
            address = f"{own_network(self.folder)}{self.primary_of('line')[-1]}:4100"
            with direct.open(f"http://{address}/v1/host", timeout=30) as answer:
                seats = json.load(answer)["seats"]
            found.extend(seat["edition"] for seat in seats if "edition" in seat)
            return found

        self.wait_for(ask_primary, "the program's id")
        return found[0]

    def replace_disk(self, host, program):
        self.end(host, by=signal.SIGKILL)
        shutil.rmtree(self.folder / "data" / host)
        self.launch(program, host)


class FromFiles(LineCase):
    def test_it_keeps_its_programs_and_gets_a_revision_with_the_commit(self):
        program = self.edition()
        self.roll(VPLC, "host1")
        self.replace_disk("host2", VPLC)
        self.wait_until_whole()
        self.assertRegex(self.upgrade(), r"host2 +host +0.9.0 +0.8\nhost3 +host +0.8.0")
        self.roll(VPLC, "host3")
        # What the hosts run counts, and not what the file has by now.
        (self.folder / "line.st").write_text("PROGRAM Other END_PROGRAM")
        self.assertIn("only by `vplc deploy`", self.commit())
        self.assertIn("already", self.upgrade("--commit"))
        self.expect(starts=1)
        self.restart_plant(VPLC)
        self.expect(starts=2)
        self.assertEqual(self.edition(), program)

    def test_a_stopped_plant_goes_forward_and_back_with_everything(self):
        with with_release():
            self.issue_tokens()
            self.keep_listings(self.folder)
        self.restart_plant(VPLC)
        self.expect(starts=2)
        self.expect_listings(self.folder)
        self.assertIn("--commit", self.upgrade())
        self.deploy(2)
        self.keep_listings(self.folder)
        with with_release():
            self.restart_plant(RELEASED)
            self.expect(starts=3, edition=2)
            self.expect_listings(self.folder)
            self.expect_tokens_to_hold()

    def test_an_empty_disk_that_starts_first_does_not_take_the_plant_for_new(self):
        self.end(*HOSTS)
        shutil.rmtree(self.folder / "data" / "host1")
        self.launch(VPLC, "host1")
        self.wait_for(lambda: self.status()["hosts"]["host1"]["up"], "host1")
        for host in HOSTS[1:]:
            self.launch(RELEASED, host)
        self.expect(starts=2)
        self.roll(RELEASED, "host1")

    def test_a_stop_and_a_drain_outlast_a_power_cut_and_the_upgrade(self):
        with with_release():
            self.run_vplc("drain", self.plant, "host1")
            self.run_vplc("stop", self.plant, "line")
        self.restart_plant(VPLC, by=signal.SIGKILL)
        self.wait_for_state("lost")
        self.commit()
        self.run_vplc("resume", self.plant, "line")
        self.wait_for_state("stopped")
        self.run_vplc("start", self.plant, "line")
        self.assertIn("drained", self.run_vplc("status", self.plant, statuses=(0, 1)).stdout)
        self.run_vplc("drain", self.plant, "host1", "--undo")
        self.expect(starts=2)

    def test_a_fault_outlasts_the_roll_and_the_commit(self):
        line = self.folder / "line.st"
        line.write_text(line.read_text().replace("Flow();", "Flow(); Shown := 100 / Passing;"))
        with with_release():
            self.run_vplc("deploy", self.plant)
            self.write({"Passing": "0"})
        self.wait_for_state("faulted")
        fault = self.status_of("line")["fault"]
        for host in HOSTS:
            self.run_vplc("drain", self.plant, host)
            self.end(host)
            self.launch(VPLC, host)
            self.run_vplc("drain", self.plant, host, "--undo")
            self.wait_for(self.has_all_standbys, "all standbys")
        self.commit()
        self.assertEqual(self.status_of("line")["fault"], fault)
        self.run_vplc("resume", self.plant, "line")
        self.expect(starts=2)


class NewerKeys(LineCase):
    def prepare(self):
        shutil.rmtree(self.folder / "keys", ignore_errors=True)
        subprocess.run([VPLC, "check", self.plant], check=True, capture_output=True)

    def test_an_empty_disk_that_starts_first_takes_the_level_of_the_plant(self):
        self.end(*HOSTS)
        shutil.rmtree(self.folder / "data" / "host1")
        self.launch(VPLC, "host1")
        self.wait_for(lambda: self.status()["hosts"]["host1"]["up"], "host1")
        log = self.folder / "data" / "host1" / "retained.log"
        self.wait_for(log.exists, "its log")
        with known_bug("empty-host-guesses-the-level", "6 != 5"):
            self.assertEqual(log.read_bytes()[len("vplc-log")], 5, "the format that 0.8.0 reads")


class TwoHosts(TwoReleases):
    size = ["--hosts", "2", "--controllers", "100ms=1", "--standbys", "1"]

    def test_the_next_step_is_no_drain_since_that_is_refused(self):
        self.hosts = {}
        for host in self.names_of("host"):
            self.launch(RELEASED, host)
        self.wait_for_hosts()
        self.assertRegex(self.upgrade(), r"Next step: .* protected, install \S+ on \S+ and restart")


class Deployed(LineCase):
    def setUp(self):
        super().setUp()
        with with_release():
            self.deploy(2)

    def test_a_rollback_goes_back_to_the_old_program_on_both_sides_of_the_commit(self):
        program = self.edition()
        self.roll(VPLC, "host1", "host2")
        self.deploy(3)
        with with_release():
            self.run_vplc("deploy", self.plant, "--rollback")
        self.assertEqual(self.edition(), program)
        self.roll(VPLC, "host3")
        self.commit()
        # The release's rollback has left the folder as it was, and so ahead of the plant.
        self.run_vplc("deploy", self.plant, "--overwrite")
        self.assertEqual(self.read("line", "Edition"), 3)
        self.assertIn("rules of 0.8", self.run_vplc("deploy", self.plant, "--rollback").stdout)
        self.assertEqual(self.edition(), program)
        self.assertIn("The plant is at level 0.9", self.upgrade())
        self.expect(starts=1, edition=2)

    def test_the_release_deploys_a_period_beside_a_newer_field(self):
        self.end("field")
        self.launch(VPLC, "field", "field")
        self.wait_for(lambda: self.try_vplc("coupler", self.plant, "line", "c0", "on").returncode
                      == 0, "the field")
        cycle = self.status_of("line")["cycle"]
        self.wait_for(lambda: self.status_of("line")["cycle"] > cycle + 10, "its answers")
        self.wait_for(lambda: "silent_couplers" not in self.status_of("line"), "the couplers")
        self.rewrite_plant(self.plant.read_text().replace('"100ms"', '"50ms"'))
        with with_release():
            self.run_vplc("deploy", self.plant)

    def test_a_pull_keeps_an_edit_after_a_deploy_by_the_release(self):
        self.deploy(3)
        text = (self.folder / "line.st").read_text()
        with with_release():
            self.deploy(4)
        (self.folder / "line.st").write_text(text)
        self.run_vplc("pull", self.plant)
        self.assertEqual((self.folder / "line.st").read_text(), text)
        self.run_vplc("deploy", self.plant)
        self.assertEqual(self.read("line", "Edition"), 3)

    def test_a_hold_keeps_the_level_and_the_rules(self):
        program = self.edition()
        self.roll(VPLC, *HOSTS)
        for starts, level in ((2, "0.8"), (3, "0.9")):
            self.end(*HOSTS)
            self.run_vplc("stop", self.plant, "line", statuses=(1, 3))
            for host in HOSTS:
                self.launch(VPLC, host)
            self.wait_for_state("stopped")
            self.assertIn(f"The plant is at level {level}", self.upgrade())
            self.upgrade("--commit")
            self.assertEqual(self.status_of("line")["state"], "stopped")
            self.run_vplc("start", self.plant, "line")
            self.expect(starts, edition=2)
            self.assertEqual(self.edition(), program)

    def test_a_commit_needs_every_host_and_then_shuts_the_release_out(self):
        self.roll(VPLC, *HOSTS)
        self.end("host3")
        self.assertIn("host3 does not answer", self.upgrade("--commit", status=1))
        self.launch(VPLC, "host3")
        self.wait_until_whole()
        self.commit()
        with with_release():
            said = self.run_vplc("deploy", self.plant, statuses=(1,)).stderr
            self.assertIn("this command is of another release", said)
            self.end("host3")
            said = self.run_vplc("host", self.plant, "host3", statuses=(1,)).stderr
            self.assertIn("written in format 6", said)

        shutil.rmtree(self.folder / "data" / "host3")
        self.launch(RELEASED, "host3")
        for host, alarm in (("host3", "of a later release"), ("host1", "takes no copy")):
            self.wait_for(lambda: alarm in str(self.status()["hosts"][host]), "the alarm")
        self.assertRegex(self.upgrade(), "(?s)host3 runs an earlier release.*\nNext step: install")
        cycle = self.status_of("line")["cycle"]
        self.wait_for(lambda: self.status_of("line")["cycle"] > cycle + 30, "time to take a copy")
        self.assertEqual(len(self.status_of("line")["standbys"]), 1)
        self.end("host3")
        self.launch(VPLC, "host3")
        self.expect(starts=1, edition=2)

    def test_a_resume_after_the_commit_names_the_host_that_runs_the_release(self):
        self.roll(VPLC, *HOSTS)
        self.end("host1")
        shutil.copytree(self.folder / "data" / "host1", self.folder / "old")
        self.launch(VPLC, "host1")
        self.wait_until_whole()
        self.commit()
        self.end(*HOSTS, by=signal.SIGKILL)
        shutil.rmtree(self.folder / "data" / "host1")
        (self.folder / "old").rename(self.folder / "data" / "host1")
        for host in HOSTS:
            self.launch(RELEASED if host == "host1" else VPLC, host)
        self.wait_for_hosts()
        said = self.run_vplc("resume", self.plant, "line", statuses=(1,)).stderr
        self.assertIn("host1 runs vplc 0.8.0, though the upgrade is committed", said)
        self.end("host1")
        self.launch(VPLC, "host1")
        self.wait_for(lambda: self.try_vplc("resume", self.plant, "line").returncode == 0,
                      "the resume")


class OldField(LineCase):
    def test_it_follows_deploys_after_the_commit_and_can_start_again(self):
        with with_release():
            self.deploy(2)
        self.roll(VPLC, *HOSTS)
        self.commit()
        self.assertRegex(self.upgrade(), r"(?s)\nfield +field +0.8.0.*rules of 0.8.*: line\n")
        self.rewrite_plant(self.plant.read_text().replace('["2/2"]', '["2/2", "1/1"]')
                           .replace('"100ms"', '"50ms"'))
        self.assertNotIn("warning", self.run_vplc("deploy", self.plant).stderr)
        self.assertIn("Next step: none.", self.upgrade())
        self.wait_for_both_couplers()
        self.end("field")
        self.launch(RELEASED, "field", "field")
        self.wait_for_both_couplers()
        self.expect(starts=1, edition=2)

    def wait_for_both_couplers(self):
        switch_on = ("coupler", self.plant, "line", "c1", "on")
        self.wait_for(lambda: self.try_vplc(*switch_on).returncode == 0,
                      "the field to have the added coupler")
        self.wait_for(lambda: "silent_couplers" not in self.status_of("line"), "the couplers")


class Drill(TwoReleases):
    def test_every_scan_of_a_generated_plant_is_right(self):
        report = self.drill("--duration", "2s", "--rolling-restart", "--upgrade-from", RELEASED)
        self.assertEqual(report["hosts_restarted"], 4)
        self.assertEqual(list(self.folder.glob(".*.base")), [])

    def test_so_it_is_on_ethernet(self):
        if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
            self.skipTest("network namespaces need root")
        self.drill("--duration", "2s", "--rolling-restart", "--upgrade-from", RELEASED,
                   "--ethernet")


class DeployedWithEtcd(WithEtcd, Deployed):
    def prepare(self):
        self.rewrite_plant('name = "upgraded"\n' + self.place_etcd() + self.plant.read_text())
        self.start_etcd()
        self.run_vplc("check", self.plant)


class OverlappingEventsTest(TwoReleases):
    """One of two event tasks is always in the middle of a run."""

    PROGRAM = """VAR_GLOBAL Left, Right : BOOL; Scans : DINT; END_VAR
    PROGRAM Quick Scans := Scans + 1; Left := Scans MOD 20 = 1; Right := Scans MOD 20 = 11;
    END_PROGRAM
    PROGRAM Slow VAR RETAIN Sum : DINT; END_VAR VAR_TEMP I : DINT; END_VAR
    FOR I := 1 TO 1600 DO Sum := Sum + I; END_FOR;
    END_PROGRAM
    CONFIGURATION C TASK L(SINGLE := Left, SLICE := 1000); TASK R(SINGLE := Right, SLICE := 1000);
    PROGRAM Q : Quick; PROGRAM A WITH L : Slow; PROGRAM B WITH R : Slow; END_CONFIGURATION"""

    def write_plant(self):
        self.write_small_plant(self.PROGRAM, 'period = "20ms"\n')

    def setUp(self):
        self.hosts = {}
        with with_release():
            super().setUp()
            for host in HOSTS:
                self.format_once(self.plant, host)
                self.launch(RELEASED, host)
            self.wait_until_whole()

    def test_backups_go_on_and_are_whole_after_the_first_deploy(self):
        def back_up():
            done = self.run_vplc("backup", self.plant, "line", self.folder / "saved.st")
            return done.stdout + done.stderr

        self.roll(VPLC, *HOSTS)
        self.assertIn("in the middle of a task's run", back_up())
        self.commit()
        for words in (("stop", "line"), ("deploy",), ("start", "line")):
            self.run_vplc(words[0], self.plant, *words[1:])
        self.assertNotIn("in the middle", back_up())
