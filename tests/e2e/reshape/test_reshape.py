"""`vplc deploy` adds and removes controllers, couplers and hosts on a running plant."""

import contextlib
import hashlib
import json
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import revision_file
from plant_case import VPLC, PlantCase, own_network
from with_etcd import WithEtcd

PROGRAM = """PROGRAM Counter
VAR Echo AT %IW0 : UINT; Ticks AT %QW0 : UINT; Run : DINT; END_VAR
VAR RETAIN Scans : DINT; Setpoint : DINT; END_VAR
    Scans := Scans + 1;
    Run := Run + 1;
    Ticks := Ticks + 1;
END_PROGRAM
"""
TASKS = """CONFIGURATION Mill RESOURCE Cpu ON PLC
TASK Slow(INTERVAL := T#400ms, PRIORITY := 1);
PROGRAM Counter WITH Slow : Counter;
END_RESOURCE END_CONFIGURATION
"""


class ReshapeCase(PlantCase):
    """The controller `steady` is never concerned by a change."""

    heading = 'name = "mill"\n'

    def write_plant(self):
        self.hosts = {"a": 1, "b": 2, "c": 3}
        self.lines = {"steady": {"port": 1}}
        (self.folder / "counter.st").write_text(PROGRAM)
        self.describe()
        self.run_vplc("check", self.plant)

    def describe(self):
        net = own_network(self.folder)
        text = self.heading
        for name, number in self.hosts.items():
            text += f'[[host]]\nname = "{name}"\naddress = "{net}{number}:4100"\n'
        for name, line in self.lines.items():
            text += f'[[controller]]\nname = "{name}"\nprogram = "counter.st"\nmodel = "loopback"\n'
            text += f'period = "{line.get("period", "50ms")}"\n'
            text += f'watchdog = "{line["watchdog"]}"\n' if "watchdog" in line else ""
            text += f"model_seed = {line['seed']}\n" if "seed" in line else ""
            text += f"hosts = {json.dumps(line['hosts'])}\n" if "hosts" in line else ""
            text += f"standbys = {line['standbys']}\n" if "standbys" in line else ""
            text += f'[[controller.segment]]\naddress = "{net}100:{4200 + line["port"]}"\n'
            couplers = ["2/2"] * line.get("couplers", 1) + line.get("more", [])
            text += f"couplers = {json.dumps(couplers)}\n"
        self.rewrite_plant(text)
        self.controllers = list(self.lines)

    def deploy(self, *options, status=0):
        self.describe()
        done = self.run_vplc("deploy", self.plant, *options, statuses=(status,))
        return done.stdout + done.stderr

    def revisions(self):
        files = sorted((self.folder / "revisions").glob("*.json"), key=lambda file: int(file.stem))
        return [revision_file.decode(file.read_bytes()) for file in files]

    def forget_signatures(self):
        """As after an earlier release's deploy, so that a test can write revisions."""
        (mark,) = (self.folder / "keys").glob("revisions-*.known")
        mark.with_name("revisions.pub").unlink()
        mark.unlink()

    def stay_at_level_0_7(self):
        """As a plant of that release whose upgrade is not committed. Its seats are fixed."""
        (self.folder / "keys/plant.id").write_text("ab" * 16)
        self.deploy("--stopped")

    def start_apart(self):
        self.field = self.start("field", self.plant, "field")
        self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.wait_for_state("protected")

    def kill(self, host):
        self.servers[host].kill()
        self.servers[host].wait()

    def drain(self, host):
        self.wait_for_state("protected")
        self.run_vplc("drain", self.plant, host)

    def wait_for_couplers(self, name):
        """The couplers echo the outputs, so they have taken a frame since this call began."""
        first = self.read(name, "Ticks")
        self.wait_for(lambda: self.read(name, "Echo") > first, f"the couplers of {name}")

    def wait_for_copy(self, name, host):
        def holds():
            found = self.status()["controllers"][name]
            return found["state"] == "protected" and host in (found["primary"], *found["standbys"])

        self.wait_for(holds, f"a copy of {name} on {host}")

    def revive(self, name):
        self.wait_for_state("lost", [name])
        self.run_vplc("resume", self.plant, name)
        self.run_vplc("start", self.plant, name)
        self.wait_for_state("protected", [name])
        self.wait_for_couplers(name)

    def assert_steady_never_restarted(self):
        self.wait_for_couplers("steady")
        scans, run = self.run_vplc("read", self.plant, "steady", "Scans", "Run").stdout.split()
        self.assertEqual(scans, run)

    def assert_every_scan_checks_out(self, controllers):
        """By the recording's own revisions, whatever has become of the files."""
        report = self.verify(self.folder / "record")
        self.assertEqual(sum(period["controllers"] for period in report["periods"]), controllers)
        return report


class UpTest(ReshapeCase):
    def record_a_change_of_period(self):
        up = self.up("--record", self.folder / "record")
        self.wait_for_couplers("steady")
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.lines["steady"]["period"] = "80ms"
        self.deploy("--rebalance")
        return up

    def test_a_controller_is_added_removed_and_brought_back_with_its_values(self):
        up = self.up("--record", self.folder / "record")
        processes = set(self.processes())
        self.lines["slow"] = {"port": 2, "period": "200ms"}  # It needs a new lane on every host.
        self.assertIn("+ controller slow", self.deploy("--dry-run"))
        self.assertFalse((self.folder / "revisions").exists())
        self.wait_for_state("undeployed", ["slow"])
        self.deploy()
        self.wait_for_state("protected")
        self.wait_for_couplers("slow")
        self.run_vplc("write", self.plant, "slow", "Setpoint", "7")

        del self.lines["slow"]
        self.assertIn("slow is running. Stop it first", self.deploy(status=1))
        self.run_vplc("stop", self.plant, "slow")
        self.wait_for_state("stopped", ["slow"])
        self.assertIn("- controller slow", self.deploy())
        self.assertEqual(list(self.status()["controllers"]), ["steady"])
        self.assertIn("+ controller slow", self.deploy("--rollback"))
        self.revive("slow")
        self.assertEqual(self.read("slow", "Setpoint"), 7)
        self.assertEqual(set(self.processes()), processes)
        self.assert_steady_never_restarted()
        self.assertEqual(self.interrupt(up), 0)
        self.assertGreater(self.assert_every_scan_checks_out(2)["restarts"], 0)
        replayed = self.run_vplc("replay", self.plant, "slow", self.folder / "record").stdout
        self.assertIn("Setpoint := 7;", replayed)
        cycles = [
            int(row["cycle"])
            for row in self.trace(self.folder / "record")["slow", "c0"]
            if row["event"] == "applied"
        ]
        self.assertEqual(cycles, sorted(set(cycles)))

        self.up()  # The file does not have `slow`.
        self.wait_for_state("protected", ["slow"])
        self.assertEqual(self.read("slow", "Setpoint"), 7)

    def test_a_host_is_replaced_and_the_change_is_undone(self):
        self.lines["steady"]["hosts"] = ["c", "a", "b"]
        self.describe()
        shutil.copy(self.plant, self.folder / "first.toml")
        up = self.up("--record", self.folder / "record")
        self.hosts = {"d": 4, "a": 1, "b": 2}
        self.lines["steady"]["hosts"] = ["d", "a", "b"]
        self.assertIn("c is in service", self.deploy(status=1))
        shutil.copy(self.folder / "first.toml", self.plant)
        self.drain("c")
        self.assertIn("seats that c gives up: 1\n  seats that go to d: 1", self.deploy())
        self.wait_for_copy("steady", "d")
        self.assertEqual(set(self.status()["hosts"]), {"a", "b", "d"})
        self.wait_for(lambda: self.primary_of("steady") == "d", "d to be the primary")
        self.wait_for_couplers("steady")

        self.drain("d")
        self.deploy("--rollback")
        closing = self.revisions()[-2]["placements"]["steady"]
        self.assertEqual(closing["closed"], 1 << closing["seats"].index("d"))
        self.wait_for(lambda: self.status()["hosts"]["c"]["up"], "c")
        self.run_vplc("drain", self.plant, "c", "--undo")
        self.wait_for_copy("steady", "c")
        self.assert_steady_never_restarted()
        self.assertEqual(self.interrupt(up), 0)
        self.assert_every_scan_checks_out(1)
        hosts = {row["host"] for row in self.trace(self.folder / "record")["steady", "c0"]}
        self.assertIn("d", hosts)
        self.assertLessEqual(hosts, {"a", "b", "c", "d"})

    def test_a_new_host_takes_the_address_of_the_one_that_it_replaces(self):
        self.start_apart()
        self.deploy()
        self.drain("c")
        self.hosts["d"] = self.hosts.pop("c")
        self.assertIn("Start d with", self.deploy())
        self.wait_for(lambda: self.servers["c"].poll() is not None, "c to end")
        self.start("host", self.plant, "d")
        self.wait_for_state("protected")
        self.wait_for(lambda: self.status()["hosts"]["d"]["up"], "d")
        self.assertIn("No changes", self.deploy())
        self.assert_steady_never_restarted()

    def test_a_controller_that_gets_another_period_leaves_a_hole_and_no_finding(self):
        up = self.record_a_change_of_period()
        self.revive("steady")
        self.assertEqual(self.interrupt(up), 0)
        file = self.folder / "report.json"
        self.run_vplc("verify", self.plant, self.folder / "record", "--report", file, statuses=(1,))
        report = json.loads(file.read_text())
        self.assertIn("steady: a deploy changed its couplers' settings", str(report["holes"]))
        self.assertEqual([name for name, count in report["violations"].items() if count], [])
        rows = self.trace(self.folder / "record")["steady", "c0"]
        replayed = self.run_vplc("replay", self.plant, "steady", self.folder / "record")
        self.assertIn(f"after cycle {rows[-1]['cycle']},", replayed.stdout)
        self.assertNotIn("another run", replayed.stderr)

    def test_a_replay_follows_a_coupler_that_is_added_after_a_change_of_period(self):
        up = self.record_a_change_of_period()
        self.revive("steady")
        self.lines["steady"]["couplers"] = 2
        self.deploy()
        self.assert_a_replay_reaches_the_end(up)

    def test_a_replay_follows_tasks_to_another_period(self):
        (self.folder / "counter.st").write_text(PROGRAM + TASKS)
        up = self.record_a_change_of_period()
        self.revive("steady")
        self.assert_a_replay_reaches_the_end(up)

    def assert_a_replay_reaches_the_end(self, up):
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        self.wait_for_couplers("steady")
        self.assertEqual(self.interrupt(up), 0)
        replayed = self.run_vplc("replay", self.plant, "steady", self.folder / "record").stdout
        self.assertIn("Setpoint := 4711;", replayed)

    def test_a_replay_says_so_if_a_later_run_gave_no_output(self):
        up = self.record_a_change_of_period()
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "steady")
        self.wait_for_state("stopped")
        self.assertEqual(self.interrupt(up), 0)
        replayed = self.run_vplc("replay", self.plant, "steady", self.folder / "record")
        self.assertIn("steady began another run", replayed.stderr)

    def test_a_recording_from_before_the_first_deploy_outlasts_a_change_of_period(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.wait_for_couplers("steady")
        self.assertEqual(self.interrupt(up), 0)
        self.lines["steady"]["period"] = "80ms"
        self.describe()
        self.verify(record)
        # Up to release 0.3.0, such a recording kept no files.
        shutil.rmtree(record / "revisions")
        self.assertIn("name that before", self.run_vplc("verify", record, statuses=(2,)).stderr)
        refusal = self.run_vplc("verify", self.plant, record, statuses=(2,)).stderr
        self.assertIn("is of steady with a period of 50ms, not 80ms", refusal)
        for period in ("50ms", "80ms"):
            self.lines["steady"]["period"] = period
            self.deploy("--stopped")
        self.verify(record)

    def test_a_start_that_comes_before_the_first_scan_is_not_lost(self):
        self.up()
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.lines["steady"]["period"] = "700ms"
        self.deploy("--rebalance")
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "steady")
        self.run_vplc("start", self.plant, "steady")
        self.wait_for_state("protected")

    def test_a_recording_is_verified_by_the_revision_and_not_by_an_edited_file(self):
        self.deploy("--stopped")
        self.lines["never_deployed"] = {"port": 2}
        self.describe()
        self.controllers = ["steady"]
        up = self.up("--record", self.folder / "record")
        self.wait_for_couplers("steady")
        self.assertEqual(self.interrupt(up), 0)
        self.verify(self.folder / "record")

    def test_a_stopped_plant_changes_the_address_of_a_host_that_is_not_drained(self):
        up = self.up()
        self.deploy()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        self.hosts["c"] = 9
        self.assertIn("c is in service. Empty it first", self.deploy(status=1))
        self.assertIn("some hosts answer", self.deploy("--stopped", status=1))
        self.assertEqual(self.interrupt(up), 0)
        self.assertIn("add --stopped", self.deploy(status=1))
        self.deploy("--stopped")
        self.up()
        self.wait_for(lambda: self.status()["hosts"]["c"]["up"], "c")
        self.assertEqual(self.read("steady", "Setpoint"), 7)


class ApartTest(ReshapeCase):
    def test_a_host_that_dies_of_a_revision_is_not_passed_over_in_silence(self):
        self.start_apart()
        self.deploy()
        self.lines["other"] = {"port": 2}
        self.describe()
        source = self.folder / "counter.st"
        source.write_text(PROGRAM.replace("Run + 1", "1 + Run"))
        # The host waits at its copy of the new source, so it dies while it takes up the revision.
        digest = hashlib.blake2b(source.read_bytes(), digest_size=16).hexdigest()
        self.wait_for(lambda: list(self.folder.glob("*/c/revisions")), "c to keep a revision")
        (kept,) = self.folder.glob("*/c/revisions")
        (kept / digest).mkdir()
        os.mkfifo(kept / digest / source.name)

        def is_being_read():
            with contextlib.suppress(OSError):  # Until it has a reader.
                pipe = os.open(kept / digest / source.name, os.O_WRONLY | os.O_NONBLOCK)
                self.addCleanup(os.close, pipe)
                return True

        with ThreadPoolExecutor() as pool:
            deploy = pool.submit(self.run_vplc, "deploy", self.plant, statuses=(0, 1))
            self.wait_for(is_being_read, "c to fetch the revision")
            self.kill("c")
        done = deploy.result()
        if done.returncode == 0:  # It had stalled, and was taken for down from the start.
            self.assertRegex(done.stdout, r"did not answer.*\bc\b")
        else:
            self.assertIn("revision 2 is recorded, but not in effect everywhere", done.stderr)

        shutil.rmtree(kept / digest)
        self.start("host", self.plant, "c")
        self.wait_until_whole()
        self.assertIn("Revision 2 is in effect", self.deploy())

    def test_a_rollback_closes_seats_although_a_host_cannot_compile_what_it_undoes(self):
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.describe()
        self.start_apart()
        self.deploy()
        self.drain("c")
        self.hosts = {"a": 1, "b": 2, "d": 4}
        self.lines["steady"]["hosts"] = ["a", "b", "d"]
        source = self.folder / "counter.st"
        source.write_text(PROGRAM.replace("Run + 1", "Run + 2"))
        # Where this host would write the new source.
        (kept,) = self.folder.glob("*/a/revisions")
        (kept / hashlib.blake2b(source.read_bytes(), digest_size=16).hexdigest()).touch()
        self.assertIn("not in effect everywhere", self.deploy(status=1))
        self.deploy("--rollback")
        closing, last = (each["placements"]["steady"] for each in self.revisions()[-2:])
        self.assertEqual((closing["seats"], closing["closed"]), (["a", "b", "", "d"], 0b1000))
        self.assertEqual(last["seats"], ["a", "b", "", "", "c"])
        self.assert_steady_never_restarted()

    def test_a_rollback_that_died_after_closing_seats_is_finished_by_the_same_command(self) -> None:
        most_bytes = 64_000
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.heading += f"# {random.Random(1).randbytes(most_bytes).hex()}\n"
        self.describe()
        self.start_apart()
        self.deploy()
        self.drain("c")
        self.heading = ReshapeCase.heading
        self.hosts = {"a": 1, "b": 2, "d": 4}
        self.lines["steady"]["hosts"] = ["a", "b", "d"]
        self.deploy()

        def seats() -> tuple[list[str], int]:
            placement = self.revisions()[-1]["placements"]["steady"]
            return placement["seats"], placement.get("closed", 0)

        def limit_files() -> None:
            resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
            resource.setrlimit(resource.RLIMIT_FSIZE, (most_bytes, most_bytes))

        # Only the revision that it goes back to has the long comment, so it ends as it writes that.
        command = [VPLC, "deploy", self.plant, "--rollback"]
        for _ in range(2):
            died = subprocess.run(command, preexec_fn=limit_files, capture_output=True)
            self.assertNotEqual(died.returncode, 0)
            self.assertEqual(seats(), (["a", "b", "", "d"], 0b1000), died)
        self.assertIn("This finishes the rollback", self.deploy("--rollback"))
        self.assertEqual(seats(), (["a", "b", "", "", "c"], 0))
        self.assertNotIn("This finishes", self.deploy("--rollback", "--undo"))
        self.assertEqual(seats(), (["a", "b", "", "", "", "d"], 0))
        self.assert_steady_never_restarted()

    def test_a_rollback_that_is_recorded_but_not_in_effect_is_not_undone_by_a_repeat(self) -> None:
        self.start_apart()
        self.wait_until_whole()
        self.deploy()
        (self.folder / "counter.st").write_text(PROGRAM.replace("Run + 1", "Run + 2"))
        self.deploy()
        # Where this host would write the old source.
        digest = hashlib.blake2b(PROGRAM.encode(), digest_size=16).hexdigest()
        (obstacle,) = self.folder.glob(f"*/a/revisions/{digest}")
        shutil.rmtree(obstacle)
        obstacle.touch()
        self.assertIn("not in effect everywhere", self.deploy("--rollback", status=1))
        obstacle.unlink()
        self.assertIn("Revision 3 is in effect", self.deploy("--rollback"))
        first, _, last = self.revisions()
        self.assertEqual(last["controllers"], first["controllers"])

    def test_a_deploy_names_the_new_couplers_that_do_not_answer(self) -> None:
        self.start_apart()
        self.lines["heard"] = {"port": 2}
        self.assertNotIn("couplers", self.deploy())
        self.assertNotIn("silent_couplers", self.status_of("heard"))

        self.lines["unheard"] = {"port": 3, "couplers": 2}
        with socket.socket(type=socket.SOCK_DGRAM) as squatter:
            squatter.bind((f"{own_network(self.folder)}100", 4203))
            said = self.deploy()
        self.assertIn("These couplers of unheard have not answered: c0, c1. ", said)
        self.wait_for_couplers("unheard")

        self.interrupt(self.field)
        self.lines["steady"]["couplers"] = 2
        said = self.deploy(status=1)
        self.assertRegex(said, "steady: .*\nA controller keeps its old program until")
        self.field = self.start("field", self.plant, "field")
        self.wait_until_whole()
        self.assertIn("is in effect", self.deploy())

        # No program waits for a coupler that has no inputs.
        self.interrupt(self.field)
        self.lines["steady"]["more"] = ["0/2"]
        said = self.deploy()
        self.assertIn("These couplers of steady have not answered: c2. ", said)
        self.assertEqual(said.count("have not answered"), 1)

    def test_only_a_stopped_controller_has_its_couplers_moved(self):
        self.lines["other"] = {"port": 2}
        self.describe()
        self.run_vplc("check", self.plant)
        self.start_apart()
        self.run_vplc("write", self.plant, "other", "Setpoint", "7")
        self.lines["other"] = {"port": 3, "couplers": 2}
        refusal = self.deploy(status=1)
        self.assertIn("coupler c0 gets other settings or addresses", refusal)
        self.assertIn("other is running", refusal)
        self.run_vplc("stop", self.plant, "other")
        self.wait_for_state("stopped", ["other"])
        self.assertIn("~ controller other: its couplers", self.deploy())
        self.revive("other")
        self.assertEqual(self.read("other", "Setpoint"), 7)
        self.run_vplc("coupler", self.plant, "other", "c1", "off")
        self.wait_for(lambda: "c1" in str(self.status()["controllers"]["other"]), "its silence")
        self.assert_steady_never_restarted()

    def test_a_seat_stays_empty_until_a_host_is_added(self):
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.describe()
        self.start_apart()
        self.drain("a")
        del self.hosts["a"]
        self.lines["steady"]["hosts"] = ["b", "c"]
        self.assertIn("seats that a gives up: 1", self.deploy())
        self.assertEqual(self.servers["a"].wait(), 0)
        self.wait_for_copy("steady", "b")
        self.wait_for_copy("steady", "c")

        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["b", "c", "d"]
        self.describe()
        refused = self.run_vplc("host", self.plant, "d", statuses=(2,))
        self.assertIn("`vplc deploy` first", refused.stderr)
        self.deploy()
        self.start("host", self.plant, "d")
        self.wait_for_copy("steady", "d")
        self.kill("b")
        self.wait_for_copy("steady", "c")
        self.assert_steady_never_restarted()

    def test_a_host_that_dies_during_a_change_catches_up(self):
        self.start_apart()
        self.deploy()
        self.lines["added"] = {"port": 2, "hosts": ["a", "b", "c"]}
        self.describe()
        deploy = self.start("deploy", self.plant)
        self.wait_for((self.folder / "revisions" / "2.json").exists, "the revision")
        self.kill("a")
        deploy.wait()
        self.deploy()
        self.start("host", self.plant, "a")
        # It is lost if its first primary died before it had a standby.
        resume = ("resume", self.plant, "added")
        self.wait_for(lambda: self.run_vplc(*resume, statuses=(0, 1)).returncode == 0, "a start")
        self.wait_for_copy("added", "a")
        self.wait_for_couplers("added")
        self.assert_steady_never_restarted()

    def test_a_frozen_primary_is_replaced_and_leaves_when_it_thaws(self):
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.describe()
        self.start_apart()
        self.wait_for_copy("steady", "a")
        self.servers["a"].send_signal(signal.SIGSTOP)
        self.wait_for_copy("steady", "b")
        self.wait_for_copy("steady", "c")
        self.hosts = {"d": 4, "b": 2, "c": 3}
        self.lines["steady"]["hosts"] = ["d", "b", "c"]
        self.deploy()
        self.start("host", self.plant, "d")
        self.wait_for_copy("steady", "d")
        self.servers["a"].send_signal(signal.SIGCONT)
        self.assertEqual(self.servers["a"].wait(), 0)
        self.assert_steady_never_restarted()

    def test_a_host_that_starts_from_an_edited_program_has_an_alarm(self):
        self.start_apart()
        self.kill("c")
        self.wait_for_state("protected")
        (self.folder / "counter.st").write_text(PROGRAM.replace("Ticks + 1", "Ticks + 2"))
        self.start("host", self.plant, "c")

        def alarmed():
            return "lacks the running program of steady" in str(self.status()["hosts"]["c"])

        self.wait_for(alarmed, "the alarm")
        self.wait_for(lambda: "run `vplc deploy`" in str(self.status()["hosts"]["c"]), "advice")
        self.deploy()
        self.wait_for(lambda: not alarmed(), "its end")

    def test_a_revision_of_the_first_format_is_built_on(self):
        self.start_apart()
        self.deploy()
        for server in self.servers.values():
            server.terminate()
        for server in self.servers.values():
            server.wait()
        self.interrupt(self.field)
        self.forget_signatures()
        for file in self.folder.rglob("revisions/1.json"):
            revision = revision_file.decode(file.read_bytes())
            del revision["description"], revision["placements"]
            file.write_text(json.dumps({**revision, "format": 1}))
        self.start_apart()
        self.lines["added"] = {"port": 2}
        self.assertIn("Revision 3 is in effect", self.deploy())
        self.wait_for_state("protected")
        self.wait_for_couplers("added")


class EtcdTest(WithEtcd, ReshapeCase):
    def test_a_changed_plant_runs_and_restarts_without_etcd(self):
        self.heading += self.place_etcd()
        self.describe()
        first = self.plant.read_text()
        (etcd,) = self.start_etcd()
        self.start_apart()
        self.hosts["d"] = 4
        self.lines["added"] = {"port": 2, "hosts": ["d", "a"]}
        self.deploy()
        self.servers["d"] = self.start("host", self.plant, "d")
        self.wait_for_copy("added", "d")
        self.wait_for_couplers("added")

        etcd.kill()
        etcd.wait()
        self.rewrite_plant(first)  # As on a machine to which nobody has copied the new one.
        self.kill("a")
        self.wait_for_state("degraded", ["added"])
        self.start("host", self.plant, "a")
        self.wait_for_copy("added", "a")
        self.assert_steady_never_restarted()

        self.kill("c")
        shutil.rmtree(self.folder / "data" / "c")
        stopped, waiting = (self.start("host", self.plant, "c") for _ in range(2))
        log, complaint = self.folder / "errors.log", "keeps trying: the other hosts run a revision"
        self.wait_for(lambda: log.read_text().count(complaint) >= 2, "their complaints")
        self.assertEqual(self.interrupt(stopped), 0)
        self.start_etcd()
        self.wait_for(lambda: self.status()["hosts"]["c"]["pid"] == waiting.pid, "its start")
