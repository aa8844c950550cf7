"""Commands while a host is frozen, so that it accepts connections and never answers."""

import os
import shutil
import signal
import subprocess
import time
from unittest import mock

from deploy import test_deploy
from plant_case import PATIENCE_SECONDS, VPLC

SLOW_COMPILER = """#!/bin/sh
while [ -e "{folder}/hold" ]; do touch "{folder}/compiling"; sleep 0.1; done
exec "{compiler}" "$@"
"""


class SilentHostCase(test_deploy.DeployCase):
    def begin(self, *words):
        process = subprocess.Popen(
            [VPLC, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def outcome(self, process, status):
        output, _ = process.communicate(timeout=PATIENCE_SECONDS)
        self.assertEqual(process.returncode, status, output)
        return output

    def start_with_slow_compiler(self, name):
        # A file in the place of its folder keeps any code from being shipped.
        for shipped in self.folder.glob("**/revisions/code"):
            shutil.rmtree(shipped, ignore_errors=True)
        (self.folder / "revisions" / "code").touch()
        compiler = self.folder / "gcc"
        compiler.write_text(SLOW_COMPILER.format(folder=self.folder, compiler=shutil.which("gcc")))
        compiler.chmod(0o755)
        own_cache = self.folder / f"slow-{name}.toml"
        own_cache.write_text(f'cache = "slow-{name}"\n{self.plant.read_text()}')
        with mock.patch.dict(os.environ, PATH=f"{self.folder}:{os.environ['PATH']}"):
            return self.start("host", own_cache, name)

    def begin_held_deploy(self):
        (self.folder / "hold").touch()
        self.addCleanup((self.folder / "hold").unlink, missing_ok=True)
        self.edit(2)
        deploy = self.begin("deploy", self.plant)
        self.wait_for((self.folder / "compiling").exists, "the compiler")
        return deploy

    def deploy_while_the_primary_compiles(self):
        """Returns the command, and the name and process of a host whose compiler is held up."""
        self.up()
        self.deploy()
        name = self.kill_primary()
        host = self.start_with_slow_compiler(name)
        self.primary_of(self.name, seat=0)
        self.wait_until_whole()
        return self.begin_held_deploy(), name, host


class SilentHostTest(SilentHostCase):
    def test_a_deploy_leaves_out_a_host_that_falls_silent_as_it_compiles(self):
        deploy, name, host = self.deploy_while_the_primary_compiles()
        host.send_signal(signal.SIGSTOP)
        self.assertRegex(self.outcome(deploy, 0), f"when they are back: .*{name}")
        self.assert_runs(2)
        (self.folder / "hold").unlink()
        host.send_signal(signal.SIGCONT)
        log, caught_up = self.folder / "errors.log", f'host="{name}" event=revision number=2'
        self.wait_for(lambda: caught_up in log.read_text(), "it to catch up")
        self.assertEqual(self.primary_of(self.name, seat=0), name)
        self.assert_runs(2)

    def test_a_deploy_does_not_name_a_host_that_has_come_back_meanwhile(self) -> None:
        self.up()
        self.deploy()
        slow = self.kill_primary()
        self.start_with_slow_compiler(slow)
        self.wait_until_whole()
        away = next(name for name in self.status()["hosts"] if name != slow)
        self.signal_host(away, signal.SIGKILL)
        self.wait_for(lambda: not self.status()["hosts"][away]["up"], "its end")
        self.wait_for_state("protected")
        deploy = self.begin_held_deploy()
        self.start("host", self.plant, away)
        self.wait_until_whole()
        (self.folder / "hold").unlink()
        self.assertNotIn("did not answer", self.outcome(deploy, 0))
        self.assert_runs(2)

    def test_a_deploy_waits_for_a_host_that_only_compiles_for_long(self):
        deploy, _, _ = self.deploy_while_the_primary_compiles()
        time.sleep(6)
        self.assertIsNone(deploy.poll())
        (self.folder / "hold").unlink()
        self.assertNotIn("did not answer", self.outcome(deploy, 0))
        self.assert_runs(2)

    def test_a_change_that_needs_every_host_is_refused_if_one_falls_silent_first(self):
        interrupted, name, host = self.deploy_while_the_primary_compiles()
        interrupted.kill()
        for controller in self.controllers:
            self.run_vplc("stop", self.plant, controller)
        self.wait_for_state("stopped")
        self.plant.write_text(self.plant.read_text().replace('"100ms"', '"90ms"'))
        deploy = self.begin("deploy", self.plant, "--rebalance")
        deploy.stdout.readline()  # It has surveyed the hosts, and goes on to finish revision 2.
        host.send_signal(signal.SIGSTOP)
        self.assertEqual(deploy.wait(PATIENCE_SECONDS), 1)
        self.assertIn(f"{name} does not answer, and has a seat", deploy.stdout.read())
        self.assertFalse((self.folder / "revisions" / "3.json").exists())

    def test_a_deploy_fails_if_a_controller_is_lost_with_its_hosts(self):
        deploy, _, host = self.deploy_while_the_primary_compiles()
        for pid, words in self.processes().items():
            if words[1] == "host":
                os.kill(pid, signal.SIGKILL)
        host.kill()
        self.assertIn("is lost. See its log", self.outcome(deploy, 1))

    def test_every_command_gets_past_a_frozen_primary(self):
        self.up()
        frozen = self.primary_of(self.name, seat=0)
        self.wait_for_state("protected")
        self.signal_host(frozen, signal.SIGSTOP)
        backup = self.folder / "backup.txt"
        for command, *words in (
            ("write", "Setpoint", "5"),
            ("tags",),
            ("watch", "Scans", "--count", "1"),
            ("force", "Ticks", "5"),
            ("force", "--release-all"),
            ("backup", backup),
            ("restore", backup),
            ("stop",),
            ("start",),
            ("resume",),
        ):
            self.run_vplc(command, self.plant, self.name, *words)
        self.assertEqual(self.read(self.name, "Setpoint"), 5)
        self.assertFalse(self.status()["hosts"][frozen]["up"])
        refused = self.run_vplc("drain", self.plant, frozen, statuses=(1,))
        self.assertIn(f"{frozen} did not answer", refused.stderr)
        self.run_vplc("drain", self.plant, self.primary_of(self.name))
        self.signal_host(frozen, signal.SIGCONT)


class DrainTest(SilentHostCase):
    size = ["--hosts", "3", "--controllers", "1s=3", "--couplers", "2"]

    def freeze_during_drain(self, frozen):
        """After a stall, the drain may have ended first. It must never go on waiting."""
        self.up()
        drain = self.begin("drain", self.plant, "host01")
        drain.stdout.readline()
        self.signal_host(frozen, signal.SIGSTOP)
        drain.wait(PATIENCE_SECONDS)
        self.signal_host(frozen, signal.SIGCONT)
        return drain.stdout.read() if drain.returncode else None

    def test_it_says_when_a_frozen_host_leaves_no_standby(self):
        if complaint := self.freeze_during_drain("host02"):
            self.assertIn("would have no standby, with host02 down", complaint)

    def test_it_says_when_its_own_host_is_frozen(self):
        if complaint := self.freeze_during_drain("host01"):
            self.assertIn("host01 stopped answering", complaint)
