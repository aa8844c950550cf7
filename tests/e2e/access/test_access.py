"""Named tokens on a running plant: their roles, the audit log, and revocation through faults."""

import json
import os
import shutil
import signal
import tomllib
import urllib.error
import urllib.request
from unittest import mock

from deploy import test_deploy
from plant_case import PlantCase, own_network

PROGRAM = """
PROGRAM Line
VAR Lamp AT %QX0.0 : BOOL; END_VAR
VAR RETAIN Speed, SpeedLimit : DINT; Recipe : ARRAY[1..3] OF DINT; Version : DINT; END_VAR
Version := 1;
END_PROGRAM
"""
CONTROLLER = """period = "100ms"
[[controller.segment]]
address = "{network}9:5000"
[[controller.segment.couplers]]
name = "lamp"
outputs = 1
"""
HOSTS = ("host1", "host2", "host3")
SPEED = "/v1/controllers/line/tags/Speed"


class TokenCase(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, CONTROLLER.format(network=own_network(self.folder)))

    def issue(self, holder, *roles):
        self.run_vplc("token", self.plant, "issue", holder, "--file", self.folder / holder, *roles)
        return (self.folder / holder).read_text().strip()

    def forget_notes(self, host):
        """With its data folder, the rest of its machine is lost or goes back."""
        (self.folder / f"keys/revoked-{host}.json").unlink(missing_ok=True)

    def put_machine_back(self, host, tokens):
        (self.folder / "data" / host / "tokens.json").write_text(tokens)
        self.forget_notes(host)

    def as_holder(self, holder, *words, statuses=(0,)):
        with mock.patch.dict(os.environ, VPLC_TOKEN_FILE=str(self.folder / holder)):
            return self.run_vplc(words[0], self.plant, *words[1:], statuses=statuses)

    def call(self, host, token, method="GET", path="/v1/host", body=None):
        """The status of the answer, or None while the host does not listen."""
        hosts = tomllib.loads(self.plant.read_text())["host"]
        (address,) = [each["address"] for each in hosts if each["name"] == host]
        request = urllib.request.Request(
            f"http://{address}{path}", body, {"Authorization": f"Bearer {token}"}, method=method
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request):
                return 200
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return None

    def wait_for_answer(self, host, token, status):
        self.wait_for(lambda: self.call(host, token) == status, f"{status} from {host}")

    def refuses(self, host, token, status=401):
        """It never takes the token on its way to that answer."""

        def refused():
            answer = self.call(host, token)
            self.assertNotEqual(answer, 200)
            return answer == status

        self.wait_for(refused, f"{status} from {host}")

    def audit(self):
        logs = self.folder.glob("data/*/audit.log")
        return [json.loads(line) for log in logs for line in log.read_text().splitlines()]


class RolesTest(TokenCase):
    def test_each_token_may_do_what_it_was_given_and_no_more(self):
        self.up()
        tokens = {
            "viewer": self.issue("viewer"),
            "panel": self.issue("panel", "--write", "li*.speed", "--write", "line.Recipe"),
            "olga": self.issue("olga", "--operate"),
            "dana": self.issue("dana", "--deploy"),
        }
        for method, path, allowed in (
            ("GET", SPEED, set(tokens)),
            ("PUT", SPEED, {"panel", "olga"}),
            ("PUT", "/v1/controllers/line/tags/Recipe%5B2%5D", {"panel", "olga"}),
            ("PUT", SPEED + "Limit", {"olga"}),
            ("PUT", "/v1/controllers/line/forces/Speed", {"olga"}),
            ("DELETE", "/v1/controllers/line/forces", {"olga"}),
            ("PUT", "/v1/hosts/host1/tokens", set[str]()),
        ):
            for holder, token in tokens.items():
                wanted = 200 if holder in allowed else 403
                for host in HOSTS:
                    self.wait_for(
                        lambda: self.call(host, token, method, path, b"7") == wanted,
                        f"{wanted} for {holder} to {method} {path} at {host}",
                    )
        for holder, token in tokens.items():
            answer = self.call("host1", token, "PUT", "/v1/hosts/host1/submission", b"")
            self.assertEqual(answer, 200 if holder == "dana" else 403)
        writers = {(each["holder"], each["tag"]) for each in self.audit() if "tag" in each}
        self.assertEqual({holder for holder, _ in writers}, {"panel", "olga"})
        self.assertNotIn(("panel", "SpeedLimit"), writers)
        self.assertIn("for olga: read, operate", str(self.audit()))
        for token in tokens.values():
            self.assertNotIn(token, (self.folder / "data/host1/tokens.json").read_text())
        self.wait_for_answer("host1", "vplc_" + "0" * 64, 401)

        for words in (["a b"], ["x", "--write", "Speed"], ["x", "--write", "pump.Speed"]):
            self.run_vplc("token", self.plant, "issue", *words, statuses=(2,))
        for wrong in ("line.Sped", "l*.Sped", "line.Recipe[4]", "line.Speed.Low", "*.lane.Speed"):
            words = ["x", "--file", self.folder / "x", "--write", "line.*", "--write", wrong]
            done = self.run_vplc("token", self.plant, "issue", *words, statuses=(2,))
            self.assertIn(f"'{wrong}' names no tag", done.stderr)
        self.issue("x", "--write", "line.recipe[3]")
        self.as_holder("olga", "token", "revoke", "dana", statuses=(1,))
        self.assertRegex(self.run_vplc("token", self.plant, "list").stdout, r"dana .* read, deploy")

    def test_only_the_deploy_role_changes_programs(self):
        self.up()
        self.issue("panel", "--write", "line.Speed")
        self.issue("dana", "--deploy")
        (self.folder / "line.st").write_text(PROGRAM.replace(":= 1", ":= 2"))
        self.assertIn("may not deploy", self.as_holder("panel", "deploy", statuses=(1,)).stderr)
        self.assertEqual(list(self.folder.glob("revisions/*")), [])

        self.assertNotIn("warning: hosts need gcc", self.as_holder("dana", "deploy").stderr)
        self.assertEqual(self.as_holder("panel", "read", "line", "Version").stdout, "2\n")
        actions = {each["action"] for each in self.audit() if each["holder"] == "dana"}
        self.assertEqual(actions, {"record", "prepare", "deploy"})

        self.run_vplc("token", self.plant, "revoke", "dana")
        self.assertIn("revoked", self.as_holder("dana", "deploy", statuses=(1,)).stderr)

    def test_the_plants_own_token_is_replaced_with_no_restart(self):
        self.up()
        named = self.issue("viewer")
        file = self.folder / "keys/operate.token"
        old = file.read_text().strip()
        file.unlink()
        self.run_vplc("check", self.plant)
        for host in HOSTS:
            self.wait_for_answer(host, old, 401)
        self.run_vplc("write", self.plant, "line", "Speed", "3")
        self.wait_for_answer("host1", named, 200)


class EtcdTest(test_deploy.EtcdCase):
    def test_a_deployer_needs_no_key_and_their_revisions_outlast_their_token(self):
        self.start_etcd()
        self.run_vplc("check", self.plant)
        self.up()
        desk = self.folder / "desk"
        (desk / "keys").mkdir(parents=True)
        self.edit(2)
        for name in ("plant.toml", "counter.st", "keys/revisions.pub"):
            shutil.copy(self.folder / name, desk / name)
        self.run_vplc("token", self.plant, "issue", "dana", "--deploy", "--file", desk / "token")
        with mock.patch.dict(os.environ, VPLC_TOKEN_FILE=str(desk / "token")):
            self.run_vplc("deploy", desk / "plant.toml")
        self.assertCountEqual(os.listdir(desk / "keys"), ["revisions.pub"])
        self.run_vplc("token", self.plant, "revoke", "dana")
        victim = self.kill_primary()
        shutil.rmtree(self.folder / "data" / victim)
        self.bring_back(victim)
        self.assert_runs(2)


class RevocationTest(TokenCase):
    def setUp(self):
        super().setUp()
        self.up()
        self.leaver, self.stayer = self.issue("leaver"), self.issue("stayer")
        for host in HOSTS:
            self.wait_for_answer(host, self.leaver, 200)

    def revoke(self, statuses=(0,)):
        self.run_vplc("token", self.plant, "revoke", "leaver", statuses=statuses)

    def test_a_host_that_was_frozen_does_not_take_it(self):
        self.signal_host("host3", signal.SIGSTOP)
        self.revoke()
        self.wait_for_answer("host1", self.stayer, 200)
        self.signal_host("host3", signal.SIGCONT)
        for host in reversed(HOSTS):
            self.refuses(host, self.leaver)

    def test_an_old_or_empty_disk_does_not_bring_it_back(self):
        data = self.folder / "data/host1"
        old = (data / "tokens.json").read_bytes()
        self.signal_host("host3", signal.SIGKILL)
        self.revoke()
        (self.folder / "keys/revoked.json").unlink()  # As if from a machine with no host.
        # Now only host2 has the revocation, and the two that lack it are most of the plant.
        self.signal_host("host1", signal.SIGKILL)
        self.signal_host("host2", signal.SIGSTOP)
        (data / "tokens.json").write_bytes(old)
        self.forget_notes("host1")
        for host in ("host1", "host3"):
            self.start("host", self.plant, host)
        for host in ("host1", "host3", "host1"):
            self.refuses(host, self.leaver, 503)
        self.signal_host("host2", signal.SIGCONT)
        for host in HOSTS:
            self.refuses(host, self.leaver)
            self.wait_for_answer(host, self.stayer, 200)

        self.signal_host("host2", signal.SIGKILL)
        shutil.move(self.folder / "data/host2", self.folder / "lost")
        self.start("host", self.plant, "host2")
        self.refuses("host2", self.leaver)
        self.wait_for_answer("host2", self.stayer, 200)

    def test_too_few_hosts_confirm_nothing_until_they_are_trusted(self):
        for host in ("host2", "host3"):
            self.signal_host(host, signal.SIGKILL)
        self.revoke(statuses=(1,))
        self.refuses("host1", self.leaver)
        self.start("host", self.plant, "host2")
        self.refuses("host2", self.leaver)
        self.wait_for_answer("host2", self.stayer, 503)
        self.assertIn("stayer had one to read", self.run_vplc("token", self.plant, "trust").stdout)
        (self.folder / "stayer").unlink()
        self.wait_for_answer("host2", self.issue("stayer"), 200)
        self.refuses("host2", self.stayer)
        self.refuses("host2", self.leaver)
