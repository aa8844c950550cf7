"""No old program runs because revisions were lost, put back, renamed or out of reach."""

import base64
import http.server
import shutil
import threading
import time

from deploy import test_behind
from deploy.test_etcd_troubles import DIRECT
from plant_case import own_network
from reshape import test_reshape

# Longer than a host takes to hear of its peers' revisions, and to look at the archive again.
SECONDS_TO_FOLLOW = 6


class VersionCase(test_behind.AlarmCase):
    def edit(self, version):
        text = test_reshape.PROGRAM.replace("Run : DINT", "Run, Version : DINT")
        text = text.replace("END_PROGRAM", f"Version := {version};\nEND_PROGRAM")
        (self.folder / "counter.st").write_text(text)

    def assert_runs(self, version, name="steady"):
        self.wait_for_state("protected", [name])
        self.wait_for(lambda: self.read(name, "Run") > 0, "a scan")
        self.assertEqual(self.read(name, "Version"), version)

    def deploy_with_its_request_held(self):
        etcd, ip, held = self.clients[0], own_network(self.folder) + "201", []
        signature = base64.b64encode(b"/vplc/mill/signature/%020d" % 2)

        class Relay(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                request = self.rfile.read(int(self.headers["Content-Length"]))
                if signature in request and b"request_put" in request:
                    held.append((etcd + self.path, request))
                    return
                with DIRECT.open(etcd + self.path, request) as answer:
                    self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + answer.read())

        relay = self.enterContext(http.server.ThreadingHTTPServer((ip, 2379), Relay))
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        self.addCleanup(relay.shutdown)
        self.heading = self.heading.replace(etcd, f"http://{ip}:2379")
        self.edit(2)
        self.assertIn("Revision 2 may be recorded all the same", self.deploy(status=1))
        return held[0]

    def stop_plant(self):
        self.stop_hosts()
        self.interrupt(self.field)


class FolderTest(VersionCase):
    def setUp(self):
        """Revision 2 has version 2."""
        super().setUp()
        self.archive, self.backup = self.folder / "revisions", self.folder / "backup"
        self.lines = {"steady": {"port": 1, "hosts": ["a", "b", "c"]}, "other": {"port": 2}}
        self.describe()
        self.edit(1)
        self.run_vplc("check", self.plant)
        self.start_apart()
        self.wait_until_whole()
        self.edit(2)
        self.deploy()
        self.stop_plant()

    def begin_another_line(self):
        self.archive.rename(self.backup)
        self.edit(3)
        self.deploy_with_no_copy()

    def test_a_revision_of_a_replaced_line_does_not_run_when_it_is_put_back(self):
        self.begin_another_line()
        self.start_apart()
        self.wait_until_whole()
        shutil.copy(self.backup / "2.json", self.folder)
        (self.folder / "2.json").rename(self.archive / "2.json")
        for host in self.hosts:
            self.wait_for_alarm(host, "a later deploy has replaced")
        self.assert_runs(3)
        self.assertIn("does not follow from it", self.deploy(status=1))

    def test_a_host_that_cannot_get_the_new_line_waits_for_it(self):
        self.begin_another_line()
        link = self.folder / "late"
        self.start("field", self.plant, "field")
        self.start("host", self.plant, "a", "--revisions", link)
        self.wait_for_alarm("a", "ends at revision 0")
        for name in "bc":
            self.start("host", self.plant, name)
        self.wait_for_alarm("a", "it lacks revision 1")
        link.symlink_to(self.archive)
        self.wait_for_copy("steady", "a")
        self.assert_runs(3)

    def test_a_stop_on_revisions_that_were_put_back_holds_and_changes_no_program(self):
        (self.archive / "2.json").unlink()
        self.assertIn("is to begin stopped", self.try_vplc("stop", self.plant, "other").stderr)
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.assert_runs(2)
        self.wait_for_state("stopped", ["other"])

    def test_so_does_one_on_revisions_that_were_put_back_by_two(self):
        self.heading += "# Edited\n"
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        self.stop_plant()
        (self.archive / "3.json").unlink()
        self.test_a_stop_on_revisions_that_were_put_back_holds_and_changes_no_program()

    def lose_every_revision(self):
        for folder in [self.archive, *self.folder.glob("data/*/revisions")]:
            shutil.rmtree(folder)

    def test_no_host_goes_back_to_files(self):
        self.lose_every_revision()
        self.edit(1)
        self.assertIn("runs no files", self.run_vplc("up", self.plant, statuses=(2,)).stderr)
        self.start("field", self.plant, "field")
        self.start_hosts("--accept-loss")
        log = self.folder / "errors.log"
        self.wait_for(lambda: log.read_text().count("runs no files") == 3, "all to wait")
        self.edit(2)
        self.deploy("--stopped")
        self.assert_runs(2)

    def test_a_host_that_missed_the_last_deploy_takes_the_files_once_they_are_deployed(self):
        self.start_apart()
        self.wait_until_whole()
        self.interrupt(self.servers.pop("c"))
        self.wait_for_state("protected")
        self.edit(3)
        self.deploy()
        self.stop_plant()
        self.lose_every_revision()
        self.deploy("--stopped")
        self.start_apart()
        self.wait_for_copy("steady", "c")
        self.assert_runs(3)


class GrownTest(VersionCase):
    """Its description would give it other seats than it has."""

    def setUp(self):
        super().setUp()
        self.lines = {"steady": {"port": 1, "standbys": 0}}
        self.deploy("--stopped")
        self.lines = {"first": {"port": 2, "standbys": 0, "period": "40ms"}} | self.lines
        self.deploy("--stopped")
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()
        self.status_of("steady")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        shutil.rmtree(self.folder / "revisions")

    def test_the_steps_for_lost_revisions_keep_its_seats(self):
        self.status_of("first")
        with self.subTest("backup"):
            self.run_vplc("backup", self.plant, "--all", self.folder / "saved")
            self.assertTrue((self.folder / "saved/counter.st").exists())
        self.stop_plant()
        self.edit(2)
        self.deploy("--stopped")
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.status_of("steady")
        self.wait_for(lambda: self.read("steady", "Version") == 2, "the new program")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)

    def test_a_plant_that_is_rebuilt_from_a_hosts_revision_takes_deploys(self):
        self.status_of("first")
        saved = self.folder / "saved"
        self.run_vplc("backup", self.plant, "--all", saved)
        self.stop_plant()
        shutil.copytree(self.folder / "keys", saved / "keys", dirs_exist_ok=True)
        self.plant = saved / "plant.toml"
        self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()
        for name in self.lines:
            self.status_of(name)
        self.edit(2)
        shutil.copy(self.folder / "counter.st", saved)
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: self.read("steady", "Version") == 2, "the new program")

    def test_no_host_starts_a_new_first_revision_that_leaves_values_behind(self):
        self.stop_plant()
        for folder in self.folder.glob("data/*/revisions"):
            shutil.rmtree(folder)
        self.deploy("--stopped")
        self.start_hosts()
        self.wait_for(lambda: all(each.poll() == 2 for each in self.servers.values()), "refusals")
        self.assertIn("loses its seat on", self.last_words())


class MissedDeployTest(VersionCase):
    def test_no_host_gives_up_a_seat_because_an_outdated_one_has_taken_a_new_line(self):
        self.lines = {"steady": {"port": 1, "standbys": 0, "hosts": ["c"]}}
        self.deploy("--stopped")
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_hosts()
        self.status_of("steady")
        self.interrupt(self.servers.pop("b"))
        self.lines["added"] = {"port": 2, "standbys": 0, "hosts": ["a"]}
        self.deploy()
        self.status_of("added")
        self.run_vplc("stop", self.plant, "added")
        self.stop_plant()
        shutil.rmtree(self.folder / "revisions")
        self.lines["added"]["hosts"] = ["c"]
        self.deploy_with_no_copy()
        self.start("field", self.plant, "field")
        self.start("host", self.plant, "b")
        self.wait_for(lambda: self.status()["hosts"]["b"]["up"], "b")
        for name in "ac":
            self.start("host", self.plant, name)
        self.wait_for_hosts()
        until = time.monotonic() + SECONDS_TO_FOLLOW
        while time.monotonic() < until:
            self.wait_for_alarm("a", "added loses its seat on a")
            time.sleep(0.2)
        log = (self.folder / "errors.log").read_text()
        self.assertNotIn('host="c" event=run_began controller="added"', log)


class EtcdTest(VersionCase, test_behind.AlarmEtcdCase):
    def test_with_etcd_down_a_command_does_not_go_by_another_plants_copy(self):
        west = self.folder / "west.toml"
        text = self.plant.read_text().replace('"mill"', '"west"')
        west.write_text(text.replace(":4100", ":4150").replace(":4201", ":4251"))
        self.run_vplc("deploy", west, "--stopped")
        self.kill_etcd()
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")

    def test_a_change_of_name_is_refused_for_what_it_is(self):
        self.heading = self.heading.replace('"mill"', '"line3"')
        self.assertIn("`name` was 'mill'", self.deploy(status=1))
        self.stop_plant()
        self.assertIn("`name` was 'mill'", self.deploy("--stopped", status=1))

    def test_a_deploy_that_got_no_answer_is_not_taken_for_anothers(self):
        DIRECT.open(*self.deploy_with_its_request_held()).close()
        self.edit(3)
        self.deploy()
        self.assert_runs(3)

    def test_a_deploy_whose_request_is_held_up_says_that_it_may_take_effect(self):
        DIRECT.open(*self.deploy_with_its_request_held()).close()
        self.assertIn("Revision 2 is in effect", self.deploy())
        self.assert_runs(2)
