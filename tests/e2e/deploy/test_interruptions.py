"""Whatever breaks into a deploy or a backup, the next command does what its user means."""

import base64
import http.server
import json
import os
import shutil
import signal
import subprocess
import threading
from unittest import mock

from deploy import test_lost_lines
from deploy.test_etcd_troubles import DIRECT
from plant_case import PATIENCE_SECONDS, VPLC, own_network
from with_etcd import WithEtcd

SIGNATURE_OF_2 = base64.b64encode(b"/vplc/mill/signature/%020d" % 2)


def is_record(request):
    return SIGNATURE_OF_2 in request and b"request_put" in request


class FolderTest(test_lost_lines.VersionCase):
    def deploy_versions(self):
        for version in (1, 2):
            self.edit(version)
            self.deploy("--stopped")

    def test_a_repeated_undo_only_finishes_itself(self):
        self.deploy_versions()
        self.deploy("--stopped", "--rollback")
        for _ in range(2):
            self.deploy("--stopped", "--rollback", "--undo")
            _, second, *_, last = self.revisions()
            self.assertEqual(last["controllers"], second["controllers"])


class EtcdTest(test_lost_lines.VersionCase, WithEtcd):
    """All requests to etcd pass `meddle`, which may hold them up. False drops one."""

    def setUp(self):
        super().setUp()
        self.place_etcd()
        self.start_etcd()
        self.meddle = lambda request: True
        case, ip = self, own_network(self.folder) + "201"

        class Relay(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                request = self.rfile.read(int(self.headers["Content-Length"]))
                if case.meddle(request):
                    with DIRECT.open(case.clients[0] + self.path, request) as answer:
                        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + answer.read())

        members = []
        for port in (2379, 2479):
            relay = self.enterContext(http.server.ThreadingHTTPServer((ip, port), Relay))
            relay.handle_error = lambda *_: None
            threading.Thread(target=relay.serve_forever, daemon=True).start()
            self.addCleanup(relay.shutdown)
            members.append(f"http://{ip}:{port}")
        self.heading += f"etcd = {json.dumps(members)}\n"
        self.edit(1)
        self.deploy("--stopped")

    def begin(self, command, *words, held_at, token=None):
        """Gives the command, and an event that lets its request go on, once that is held up."""
        is_held, go_on = threading.Event(), threading.Event()
        self.addCleanup(go_on.set)

        def hold(request):
            if held_at(request):
                is_held.set()
                go_on.wait()
            return True

        self.meddle = hold
        with mock.patch.dict(os.environ, {"VPLC_TOKEN_FILE": str(token)} if token else {}):
            process = subprocess.Popen([VPLC, command, self.plant, *words], text=True,
                                       stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        self.wait_for(is_held.is_set, "the request")
        return process, go_on

    def interrupt_at(self, held_at, command, *words):
        process, go_on = self.begin(command, *words, held_at=held_at)
        process.send_signal(signal.SIGKILL)
        process.wait()
        self.meddle = lambda request: True

    def test_a_rollback_after_an_interrupted_deploy_does_not_undo_the_one_before(self):
        self.edit(2)
        self.deploy("--stopped")
        self.edit(3)
        code = base64.b64encode(b"/vplc/mill/code/")[:20]
        self.interrupt_at(lambda request: code in request, "deploy", "--stopped")
        self.assertIn("was interrupted before", self.deploy("--stopped", "--rollback", status=1))
        self.assertIn("undoes revision 2", self.deploy("--stopped", "--rollback"))

    def test_an_interrupted_backup_does_not_block_its_folder(self):
        self.start_apart()
        saved = self.folder / "saved"
        saved.mkdir()
        first = base64.b64encode(b"/vplc/mill/signature/%020d" % 1)
        self.interrupt_at(lambda request: first in request, "backup", "--all", saved)
        self.assertTrue(list(saved.iterdir()))
        self.run_vplc("backup", self.plant, "--all", saved)
        self.assertEqual(list(saved.glob("vplc-*")), [])

    def test_a_write_that_a_dead_leader_has_swallowed_is_made_again(self):
        swallowed = []
        self.meddle = lambda request: not (
            is_record(request) and len(swallowed) < 2 and not swallowed.append(request))
        self.edit(2)
        self.assertIn("Revision 2 is in effect", self.deploy("--stopped"))
        self.assertEqual(len(swallowed), 2)

    def deploy_as_ann(self, held_at):
        self.start_apart()
        self.wait_until_whole()
        token = self.folder / "ann.token"
        issue = ("token", self.plant, "issue", "ann", "--deploy", "--file", token)
        self.wait_for(lambda: self.try_vplc(*issue).returncode == 0, "the token")
        self.edit(2)
        return self.begin("deploy", held_at=held_at, token=token)

    def test_a_failure_after_the_record_says_that_it_is_recorded(self):
        deploy, go_on = self.deploy_as_ann(is_record)
        deploy.send_signal(signal.SIGSTOP)
        go_on.set()
        self.wait_for(lambda: list(self.folder.glob("data/*/revisions/2.json")), "the record")
        self.run_vplc("token", self.plant, "revoke", "ann")
        deploy.send_signal(signal.SIGCONT)
        self.assertIn("is recorded", deploy.communicate(timeout=PATIENCE_SECONDS)[0])
        self.assertEqual(deploy.returncode, 1)

    def test_no_host_keeps_a_revision_whose_token_was_revoked_on_its_way(self):
        deploy, go_on = self.deploy_as_ann(is_record)
        self.run_vplc("token", self.plant, "revoke", "ann")
        go_on.set()
        deploy.communicate(timeout=PATIENCE_SECONDS)
        for host in self.hosts:
            self.wait_for_alarm(host, "a token that had been revoked")
        self.assertEqual(list(self.folder.glob("data/*/revisions/2.json")), [])

    def test_the_hosts_code_outlasts_the_token_that_signed_it(self):
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        (self.folder / "keys/operate.token").unlink()
        self.run_vplc("check", self.plant)
        self.wait_for(lambda: self.try_vplc("deploy", self.plant, "--sign").returncode == 0, "it")
        signers = self.folder / "keys/revisions.pub"
        signers.write_text(signers.read_text().splitlines()[-1] + "\n")
        self.stop_plant()
        self.meddle = lambda request: False
        shutil.rmtree(self.folder / "cache")
        with mock.patch.dict(os.environ, PATH=""):
            self.start_apart()
        self.assert_runs(1)
