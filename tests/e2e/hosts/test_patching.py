"""Servers that are told to stop together, the playbook that patches all, and `vplc shutdown`."""

import os
import pathlib
import re
import signal
import subprocess
import time

from plant_case import PATIENCE_SECONDS, VPLC, PlantCase
from processes import Process
from stock_line import HOSTS, StockLine

PACKAGING = pathlib.Path(__file__).parents[3] / "packaging"
UNIT = (PACKAGING / "systemd/vplc-host@.service").read_text()
UNITS_OPTIONS = re.search(r"(?m)^ExecStart=.* %i (.*) \$OPTIONS$", UNIT)[1].replace(
    "${TURN_WAIT}", re.search(r"TURN_WAIT=(\w+)", UNIT)[1]).split()
NOT_RESTARTED = re.search(r"(?m)^RestartPreventExitStatus=(.*)", UNIT)[1].split()


class Turns(StockLine):
    """A controller with stock devices ends its run if two of its three hosts go."""

    options = UNITS_OPTIONS

    def start_host(self, host):
        super().start_host(host, "sh", "-c", f'exec "$@" {" ".join(self.options)}', "sh")

    def waiting(self):
        return [name for name, host in self.status()["hosts"].items()
                if any("for its turn" in alarm for alarm in host.get("alarms", []))]

    def ended(self):
        return [name for name, process in self.hosts.items() if process.poll() is not None]

    def stop_two(self):
        self.hosts["host1"].terminate()
        self.assertEqual(self.hosts["host1"].wait(PATIENCE_SECONDS), 0)
        self.hosts["host2"].terminate()


class TurnsTest(Turns):
    def test_three_servers_that_are_told_to_reboot_at_once_go_one_by_one(self):
        self.reset_motor()
        seen = len(self.logs["valves"]())
        for process in self.hosts.values():
            process.terminate()
        for remaining in (2, 1, 0):
            self.wait_for(self.ended, "a host to stop")
            self.wait_for(lambda: len(self.waiting()) == remaining, "the others to say why not")
            self.wait_for_scans()
            (gone,) = self.ended()
            self.assertEqual(self.hosts[gone].returncode, 0)
            self.start_host(gone)
        self.wait_until_whole()
        self.wait_for_scans()
        self.assertNotIn(0, [event["count"] for event in self.logs["valves"]()[seen:]])
        self.assertIn("for its turn", (self.folder / f"{gone}.log").read_text())

    def test_a_second_signal_ends_the_wait(self):
        self.stop_two()
        self.wait_for(lambda: self.waiting() == ["host2"], "its alarm")
        self.hosts["host2"].terminate()
        self.hosts["host2"].wait(PATIENCE_SECONDS)

    def test_a_shutdown_ends_the_wait_and_systemd_would_start_no_host_again(self):
        self.stop_two()
        self.wait_for(lambda: self.waiting() == ["host2"], "its alarm")
        self.assertIn("host1 was not running", self.run_vplc("shutdown", self.plant).stdout)
        self.assertEqual(self.count("valves"), 0)
        for host in HOSTS[1:]:
            self.assertIn(str(self.hosts[host].wait(PATIENCE_SECONDS)), NOT_RESTARTED)
        for host in HOSTS:
            self.start_host(host)
        self.wait_until_whole()

    def shutdown_around_a_start_of(self, host):
        """A frozen device holds the hosts up, until the command is frozen in its turn."""
        self.motor.send_signal(signal.SIGSTOP)
        command = self.enterContext(Process(
            [*self.switch.enter, VPLC, "shutdown", self.plant],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        self.addCleanup(command.kill)
        self.wait_for(lambda: self.count("valves") == 0, "safe values")
        command.send_signal(signal.SIGSTOP)
        self.motor.send_signal(signal.SIGCONT)
        self.wait_for(lambda: len(self.ended()) == len(HOSTS), "their ends")
        self.start_host(host)
        self.wait_for(lambda: self.status()["hosts"][host]["up"], "its answer")
        command.send_signal(signal.SIGCONT)
        return command.communicate(timeout=3 * PATIENCE_SECONDS)[0]

    def test_a_host_that_is_stopping_is_not_drained(self):
        self.reset_motor()
        self.motor.send_signal(signal.SIGSTOP)
        self.addCleanup(self.motor.send_signal, signal.SIGCONT)
        command = self.enterContext(Process([*self.switch.enter, VPLC, "shutdown", self.plant],
                                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.addCleanup(command.kill)
        self.wait_for(lambda: self.count("valves") == 0, "safe values")
        for host in HOSTS:
            self.run_vplc("drain", self.plant, host, statuses=(1,))
        self.assertEqual(list(self.folder.glob("data/*/drained")), [])

    def test_a_shutdown_also_ends_a_host_that_starts_meanwhile(self):
        self.reset_motor()
        self.hosts["host1"].terminate()
        self.hosts["host1"].wait(PATIENCE_SECONDS)
        self.assertIn("host1 is shut down", self.shutdown_around_a_start_of("host1"))
        self.assertIn(str(self.hosts["host1"].wait(PATIENCE_SECONDS)), NOT_RESTARTED)

    def test_a_shutdown_names_a_host_that_is_started_again_meanwhile(self):
        self.reset_motor()
        said = self.shutdown_around_a_start_of("host1")
        self.assertIn("host1 may still be running: it answers after its shutdown", said)
        self.assertNotIn("switched off", said)

    def test_a_shutdown_after_two_deaths_does_not_call_the_outputs_safe(self):
        doomed = [self.hosts[host] for host in self.hosts_of_copies("line")[:2]]
        for process in doomed:
            process.kill()
        self.wait_for(lambda: len(self.ended()) == 2, "their ends")
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        self.assertRegex(done.stderr, "line had no primary .* outputs may still be on")
        self.assertNotIn("switched off", done.stdout)


class BoundTest(Turns):
    options = ["--turn-wait", "2s"]

    def test_the_wait_is_bounded(self):
        self.stop_two()
        told = time.monotonic()
        self.hosts["host2"].wait(PATIENCE_SECONDS)
        self.assertGreater(time.monotonic() - told, 1)
        self.assertIn("has waited 2s for its turn", (self.folder / "host2.log").read_text())


class ShutdownTest(PlantCase):
    def test_the_plant_stops_in_order_and_starts_again_by_itself(self):
        name = self.controllers[0]
        up = self.up()
        self.run_vplc("write", self.plant, name, "BatchTarget", "4711")
        produced = self.read(name, "Produced")
        self.assertIn("may be switched off", self.run_vplc("shutdown", self.plant).stdout)
        self.assertEqual(up.wait(PATIENCE_SECONDS), 0)
        self.up()
        self.assertEqual(self.read(name, "BatchTarget"), 4711)
        self.assertGreaterEqual(self.read(name, "Produced"), produced)
        self.wait_for(lambda: "was shut down by operate.token" in self.run_vplc(
            "events", self.plant, "--json").stdout, "the event")

    def test_a_host_that_does_not_answer_is_named(self):
        self.up()
        frozen = next(iter(self.status()["hosts"]))
        self.signal_host(frozen, signal.SIGSTOP)
        self.addCleanup(self.signal_host, frozen, signal.SIGKILL)
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        self.assertIn(f"{frozen} may still be running", done.stderr)
        self.assertNotIn("switched off", done.stdout)

    def test_a_controller_whose_hosts_have_all_died_is_named(self):
        self.kill_up(self.up())
        done = self.run_vplc("shutdown", self.plant, statuses=(1,))
        for name in self.controllers:
            self.assertIn(f"{name} had no primary", done.stderr)


class PlaybookTest(PlantCase):
    """VPLC_PATCHED_HOSTS=30 tries it at a plant's size."""

    count = int(os.environ.get("VPLC_PATCHED_HOSTS", 4))
    size = ["--hosts", str(count), "--controllers", f"100ms={2 * count}", "--couplers", "2"]

    def playbook(self, command, *hosts):
        process = subprocess.Popen([PACKAGING / "patch-in-turn", self.plant, command, *hosts],
                                   stderr=subprocess.PIPE, text=True,
                                   env=os.environ | {"VPLC": VPLC})
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def reboot(self, host):
        self.wait_for((self.folder / f"reboot-{host}").exists, f"the order for {host}")
        self.assertTrue(self.status()["hosts"][host]["draining"])
        self.expect_end(self.pid_of(host))
        self.signal_host(host, signal.SIGTERM)
        self.start("host", self.plant, host)

    def test_a_host_that_stalls_while_it_is_patched_has_not_restarted(self):
        self.up()
        host = next(iter(self.status()["hosts"]))
        playbook = self.playbook(f"touch {self.folder}/reboot-$1", host)
        self.wait_for((self.folder / f"reboot-{host}").exists, "the order")
        self.signal_host(host, signal.SIGSTOP)
        time.sleep(3)
        self.signal_host(host, signal.SIGCONT)
        with self.assertRaises(subprocess.TimeoutExpired):
            playbook.wait(3)
        self.wait_for_hosts()
        self.reboot(host)
        self.assertEqual(playbook.wait(PATIENCE_SECONDS), 0)

    def test_it_stops_at_a_failure_and_then_patches_every_server_with_no_trip(self):
        self.up()
        hosts = list(self.status()["hosts"])
        failed = self.playbook("false")
        self.assertIn(f"Still to patch: {' '.join(hosts)}\n", failed.stderr.read())
        self.assertEqual(failed.wait(), 1)

        playbook = self.playbook(f"touch {self.folder}/reboot-$1", *hosts)
        for host in hosts:
            self.reboot(host)
        self.assertEqual(playbook.wait(PATIENCE_SECONDS), 0)
        self.assertFalse(any(host.get("draining") for host in self.status()["hosts"].values()))
        events = self.run_vplc("events", self.plant, "--json").stdout
        self.assertIn('"handover"', events)
        self.assertNotIn('"trip"', events)
