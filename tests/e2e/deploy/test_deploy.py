"""`vplc deploy` on a running plant, with its revisions in a folder and in a real etcd."""

import hashlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess

import revision_file
from plant_case import PATIENCE_SECONDS, VPLC, PlantCase
from with_etcd import WithEtcd

PROGRAM = """PROGRAM Counter
VAR
    Ticks AT %QW0 : UINT;
    {variables}
END_VAR
VAR RETAIN Scans : DINT; Setpoint : {kind}; END_VAR
VAR CONSTANT Version : INT := {version}; END_VAR
    Scans := Scans + 1;
    Ticks := Ticks + 1;
END_PROGRAM
"""


class DeployCase(PlantCase):
    size = ["--hosts", "4", "--controllers", "100ms=2", "--couplers", "2"]

    def setUp(self):
        super().setUp()
        text = re.sub(r"(?m)^program = .*$", 'program = "counter.st"', self.plant.read_text())
        text = re.sub(r"\[controller\.initial\][^{]*?(?=\[\[)|model.* = .*", "", text)
        self.plant.write_text(text)
        self.name = self.controllers[0]
        self.edit(1)

    def edit(self, version, variables="", kind="DINT"):
        text = PROGRAM.format(version=version, variables=variables, kind=kind)
        (self.folder / "counter.st").write_text(text)

    def deploy(self, *options, status=0):
        done = self.run_vplc("deploy", self.plant, *options, statuses=(status,))
        return done.stdout + done.stderr

    def assert_runs(self, version):
        for name in self.controllers:
            self.assertEqual(self.read(name, "Version"), version)

    def kill_primary(self):
        victim = self.primary_of(self.name, seat=0)
        self.wait_for_state("protected")
        self.signal_host(victim, signal.SIGKILL)
        self.wait_for(lambda: not self.status()["hosts"][victim]["up"], "its end")
        self.wait_for_state("protected")
        return victim

    def bring_back(self, host):
        process = self.start("host", self.plant, host)
        self.wait_for(lambda: self.status()["controllers"][self.name]["primary"] == host, host)
        self.wait_for_state("protected")
        return process


class FolderTest(DeployCase):
    def test_only_a_program_that_changes_is_warned_of(self):
        self.deploy("--stopped")
        program = self.folder / "counter.st"
        self.edit(2, "Level : REAL;")
        slip = "Level := Level * (9 / 5); END_PROGRAM"
        program.write_text(program.read_text().replace("END_PROGRAM", slip))
        self.assertEqual(self.deploy("--stopped").count(f"warning: {program}:"), 1)
        self.assertNotIn("warning", self.deploy("--stopped"))

    def test_a_change_keeps_values_and_outputs_and_can_be_undone(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.run_vplc("write", self.plant, self.name, "Setpoint", "70000")
        self.edit(2, "Far AT %IB200 : BYTE; Table : ARRAY[1..5000] OF DINT := [5000(7)];")
        self.assertIn("+ Table", self.deploy("--dry-run"))
        self.assert_runs(1)
        self.assertIn("Revision 2 is in effect. Running controllers changed: 2", self.deploy())
        self.assert_runs(2)
        self.assertEqual(self.read(self.name, "Table[5000]"), 7)
        self.assertIn("No changes", self.deploy())
        self.kill_primary()
        self.assert_runs(2)
        watched = self.run_vplc("watch", self.plant, self.name, "Scans", "--count", "1")
        _, cycle, _, _, scans = watched.stdout.split()
        self.assertIn("- Table", self.deploy("--rollback"))
        self.assert_runs(1)
        self.assertEqual(self.read(self.name, "Setpoint"), 70000)
        counts = self.run_vplc("read", self.plant, self.name, "Scans", "Ticks").stdout.split()
        self.assertEqual(counts[0], counts[1])

        self.assertEqual(self.interrupt(up), 0)
        logs = "".join(log.read_text() for log in self.folder.rglob("audit.log"))
        audited = [entry for entry in map(json.loads, logs.splitlines()) if "cycle" in entry]
        revisions = {entry["value"] for entry in audited if entry["action"] == "deploy"}
        self.assertEqual(revisions, {"2", "3"})
        self.edit(3)  # Neither program that ran is in the files now.
        self.assertEqual(self.verify(record)["program_changes"], 4)
        replay = ("replay", self.plant, self.name, record)
        self.assertIn("Version := 1;", self.run_vplc(*replay).stdout)
        tags = ("--tag", "Table[5000]", "--tag", "Scans")
        replayed = self.run_vplc(*replay, "--cycle", cycle, *tags)
        self.assertIn(f"Table[5000] := 7;\nScans := {scans};", replayed.stdout)

        self.up()  # The file has another version.
        self.assert_runs(1)
        self.assertEqual(self.read(self.name, "Setpoint"), 70000)

    def test_forces_outlive_a_change_that_moves_their_variables(self):
        self.edit(1, "Level : LREAL; Mode : (Idle, Fill);")
        record = self.folder / "record"
        up = self.up("--record", record)
        forced = {"Ticks": "5", "Scans": "-7", "Level": "0.30000000000000004", "Mode": "Fill"}
        for tag, value in forced.items():
            self.run_vplc("force", self.plant, self.name, tag, value)

        def assert_forced():
            shown = self.run_vplc("read", self.plant, self.name, *forced).stdout.split()
            self.assertEqual(shown, list(forced.values()))

        self.edit(2, "Pad : ARRAY[1..99] OF DINT; Mode : (Idle, Fill); Level : LREAL;")
        self.deploy()
        self.assert_runs(2)
        assert_forced()
        padding = self.run_vplc("read", self.plant, self.name, "Pad[1]", "Pad[2]", "Pad[3]").stdout
        self.assertEqual(padding.split(), ["0"] * 3)
        self.kill_primary()
        assert_forced()
        self.deploy("--rollback")
        assert_forced()
        self.run_vplc("force", self.plant, self.name, "Scans", "--release")
        self.wait_for(lambda: self.read(self.name, "Scans") > 0, "it to count again")
        self.assertEqual(self.interrupt(up), 0)
        self.assertEqual(self.verify(record)["program_changes"], 4)

    def test_a_forced_output_is_not_wired_to_a_new_coupler(self):
        self.edit(1, "Spare AT %QX400.1 : BOOL;")
        self.up()
        self.run_vplc("force", self.plant, self.name, "Ticks", "5")
        self.run_vplc("force", self.plant, self.name, "Spare", "TRUE")
        press = '{ name = "press", inputs = 0, outputs = 1, outputs_at = "%QB400" }'
        text = self.plant.read_text()
        self.plant.write_text(re.sub(r"(?m)^(couplers = .*)]$", rf"\1, {press}]", text, count=1))
        self.assertIn("Spare, which gets wired to the new coupler press", self.deploy(status=1))
        self.run_vplc("force", self.plant, self.name, "Spare", "--release")
        self.deploy()
        self.assertEqual(self.read(self.name, "Ticks"), 5)

    def test_what_is_refused_changes_nothing(self):
        self.up()
        self.run_vplc("write", self.plant, self.name, "Setpoint", "70000")
        self.assertIn("no earlier revision", self.deploy("--rollback", status=1))
        self.edit(2, "Broken : NOSUCHTYPE;")
        self.assertIn("counter.st:4:", self.deploy(status=2))
        self.edit(2, kind="INT")
        self.assertIn("! Setpoint is narrowed to fit INT", self.deploy(status=1))
        self.run_vplc("force", self.plant, self.name, "Ticks", "5")
        source = self.folder / "counter.st"
        text = source.read_text()
        for old, new, cause in (
            ("Ticks", "Tocks", "the new program lacks"),
            ("%QW0 : UINT", "%QW0 : INT", "gets another type"),
            ("%QW0", "%QW2", "gets another address"),
        ):
            source.write_text(text.replace(old, new))
            self.assertIn(f"force on Ticks, which {cause}", self.deploy("--accept-loss", status=1))
        source.write_text(text)
        self.run_vplc("force", self.plant, self.name, "--release-all")
        description = self.plant.read_text()
        self.plant.write_text(description.replace('period = "100ms"', 'period = "100ms"\n'
                                                  "model_seed = 2"))
        self.assertIn("is running. Stop it first", self.deploy("--accept-loss", status=1))
        self.plant.write_text(description)
        self.assertFalse((self.folder / "revisions").exists())
        self.assert_runs(1)
        self.deploy("--accept-loss")
        self.assertEqual(self.read(self.name, "Setpoint"), 32767)

    def test_a_program_that_faults_at_once_is_rolled_back_with_its_values(self):
        self.up()
        self.run_vplc("write", self.plant, self.name, "Setpoint", "70000")
        self.edit(2, "Zero : DINT;")
        source = self.folder / "counter.st"
        source.write_text(source.read_text().replace("Scans + 1", "Scans / Zero"))
        said = self.deploy(status=1)
        for name in self.controllers:
            self.assertRegex(said, rf"\n  {name}: counter.st:8:.*division by zero")
        self.wait_for_state("faulted")
        self.assertRegex(self.status_of(self.name)["fault"], "^counter.st:8:")
        self.deploy("--rollback")
        self.run_vplc("resume", self.plant, self.name)
        self.wait_for_state("protected", [self.name])
        self.assert_runs(1)
        self.assertEqual(self.read(self.name, "Setpoint"), 70000)

    def test_a_revision_that_is_not_in_effect_is_finished_once_the_obstacle_has_gone(self):
        self.up()
        self.deploy()
        # Where this host would write the new source, so that it cannot compile it.
        self.edit(2)
        digest = hashlib.blake2b((self.folder / "counter.st").read_bytes(), digest_size=16)
        primary = self.primary_of(self.name, seat=0)
        (kept,) = self.folder.glob(f"*/{primary}/revisions")
        (kept / digest.hexdigest()).touch()
        self.assertIn(f"\n  {primary}: ", self.deploy(status=1))
        self.assert_runs(1)
        self.signal_host(primary, signal.SIGKILL)
        (kept / digest.hexdigest()).unlink()
        self.bring_back(primary)
        self.wait_for(lambda: {self.read(n, "Version") for n in self.controllers} == {2}, "both")
        self.assertIn("Revision 2 is in effect. Running controllers changed: 0", self.deploy())

        (self.folder / "revisions" / "2.json").write_text("{")
        self.assertIn("revision 2 in", self.deploy(status=1))
        (self.folder / "revisions" / "2.json").unlink()
        self.assertIn("revisions have been lost", self.deploy(status=1))

    def test_a_mistake_in_the_description_stops_only_the_next_deploy(self):
        self.up()
        valid = self.plant.read_text()
        self.rewrite_plant(valid + "[[contr")
        self.run_vplc("status", self.plant, statuses=(2,))
        self.rewrite_plant(valid)
        self.edit(2)
        self.deploy()

        self.rewrite_plant(valid + "[[contr")
        mistake = f"plant.toml:{valid.count(chr(10)) + 1}:"
        self.assertIn(mistake, self.deploy(status=2))
        self.assertIn(mistake, self.run_vplc("status", self.plant).stderr)
        self.bring_back(self.kill_primary())
        self.assert_runs(2)
        self.deploy("--rollback")
        self.assert_runs(1)

        shutil.rmtree(self.folder / "revisions")
        self.run_vplc("status", self.plant, statuses=(2,))

    def test_hosts_that_were_away_catch_up(self):
        self.up()
        dead = self.kill_primary()
        frozen = self.primary_of(self.name, seat=1)
        self.signal_host(frozen, signal.SIGSTOP)
        for version in (2, 3):
            self.edit(version, f"Table : ARRAY[1..{version}00] OF DINT;")
            self.deploy()
        self.edit(4, "Half finished")
        self.signal_host(frozen, signal.SIGCONT)
        self.wait_for(lambda: self.status()["controllers"][self.name]["primary"] == frozen, frozen)
        self.assert_runs(3)
        self.bring_back(dead)
        self.assert_runs(3)

    def test_deploys_at_once_do_not_mix(self):
        self.up()
        self.deploy()
        descriptions = []
        for version in (2, 3, 4):
            self.edit(version)
            (self.folder / "counter.st").rename(self.folder / f"{version}.st")
            descriptions.append(self.folder / f"{version}.toml")
            text = self.plant.read_text().replace("counter.st", f"{version}.st")
            descriptions[-1].write_text(text)
            shutil.copy(self.folder / ".plant.toml.base", self.folder / f".{version}.toml.base")
        racers = [self.start("deploy", description) for description in descriptions]
        self.assertIn(0, [racer.wait() for racer in racers])
        newest = max(self.folder.glob("revisions/*.json"), key=lambda file: int(file.stem))
        (file, _), = revision_file.decode(newest.read_bytes())["controllers"][self.name]["files"]
        self.assert_runs(int(file[0]))

    def test_a_deploy_that_is_overtaken_says_so_and_advises_no_rollback(self):
        self.up()
        self.deploy()
        # Its preview overfills the pipe, which holds it up until the other deploy is done.
        self.edit(2, " ".join(f"Spare{number} : INT;" for number in range(2000)))
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "pipesize": 4096}
        slow = self.enterContext(subprocess.Popen([VPLC, "deploy", self.plant], text=True, **pipes))
        os.read(slow.stdout.fileno(), 1)
        self.edit(3)
        self.deploy()
        _, complaint = slow.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(slow.returncode, 1)
        self.assertIn("recorded revision 2 meanwhile, so this one changed nothing", complaint)
        self.assertNotIn("--rollback", complaint)
        self.assert_runs(3)

    def test_a_deploy_that_only_a_stop_has_overtaken_begins_anew_and_keeps_the_stop(self):
        self.run_vplc("deploy", self.plant, "--stopped", statuses=(0, 3))
        self.edit(2, " ".join(f"Spare{number} : INT;" for number in range(2000)))
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "pipesize": 4096}
        slow = self.enterContext(
            subprocess.Popen([VPLC, "deploy", self.plant, "--stopped"], text=True, **pipes))
        os.read(slow.stdout.fileno(), 1)
        self.run_vplc("stop", self.plant, self.name, statuses=(1, 3))
        said, complaint = slow.communicate(timeout=PATIENCE_SECONDS)
        self.assertIn(slow.returncode, (0, 3), complaint)
        self.assertIn("so this begins anew", said)
        self.start("up", self.plant)
        self.wait_for(lambda: self.status_of(self.name)["state"] == "stopped", "the stop")
        self.run_vplc("start", self.plant, self.name)
        self.assert_runs(2)

    def test_old_revisions_are_deleted_on_request_and_from_the_hosts(self):
        self.up()
        for version in (2, 3, 4):
            self.edit(version)
            self.deploy()
        self.assertEqual(len(list(self.folder.glob("revisions/*.json"))), 4)
        kept = self.folder / "data" / self.primary_of(self.name) / "revisions"
        self.assertEqual(sorted(file.name for file in kept.glob("*.json")), ["3.json", "4.json"])
        self.assertEqual(len(list(kept.glob("*/counter.st"))), 2)
        self.assertIn("at least 2", self.deploy("--keep-revisions", "1", status=2))
        self.assertIn("Old revisions deleted: 2", self.deploy("--keep-revisions", "2"))
        left = sorted(os.listdir(self.folder / "revisions"))
        self.assertEqual(left, ["3.json", "4.json", "code"])
        self.deploy("--rollback")
        self.assert_runs(3)
        self.edit(5)
        self.deploy("--keep-revisions", "2")
        (self.folder / "revisions" / "5.json").unlink()
        self.assertIn("needs revision 5, which has been deleted",
                      self.deploy("--rollback", status=1))


class EtcdCase(WithEtcd, DeployCase):
    def setUp(self):
        super().setUp()
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            port = probe.getsockname()[1]
        net = f"127.{100 + os.getpid() // 256 % 100}.{os.getpid() % 256}"
        self.clients = [f"http://{net}.{member + 1}:{port}" for member in range(3)]
        self.peers = [f"http://{net}.{member + 11}:{port}" for member in range(3)]
        self.plant.write_text(f"etcd = {json.dumps(self.clients)}\n{self.plant.read_text()}")


class EtcdTest(EtcdCase):
    def test_only_changes_need_etcd(self):
        members = self.start_etcd()
        self.up()
        self.edit(2, "Added : DINT;")
        self.deploy()
        members[0].kill()
        members[0].wait()
        self.wait_for(lambda: all(map(self.healthy, self.clients[1:])), "a leader")
        self.edit(3, "Added, More : DINT;")
        self.deploy()
        self.assert_runs(3)
        self.assertFalse((self.folder / "revisions").exists())

        for member in members:
            member.kill()
            member.wait()
        self.edit(4)
        self.assertIn("etcd does not serve", self.deploy(status=1))
        self.bring_back(self.kill_primary())
        self.assert_runs(3)
        self.wait_for(lambda: "cannot follow the revisions" in str(self.status()), "the alarm")

        self.start_etcd()
        self.assertIn("Revision 4 is in effect", self.deploy())
        self.assert_runs(4)
