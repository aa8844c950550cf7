"""What a deploy refuses, keeps and says, so that no machine moves unasked and nothing is lost."""

import os
import signal
import subprocess

from reshape import test_reshape
from plant_case import VPLC
from deploy.test_behind import AlarmCase

PROGRAM = test_reshape.PROGRAM
TASK = """CONFIGURATION Plant RESOURCE Main ON PLC
TASK Cyclic(INTERVAL := T#{}, PRIORITY := 1); PROGRAM One WITH Cyclic : Counter;
END_RESOURCE END_CONFIGURATION
"""


class GuardCase(AlarmCase):
    def edit(self, text):
        (self.folder / "counter.st").write_text(text)

    def begin(self):
        self.describe()
        self.run_vplc("check", self.plant)
        self.start_apart()
        self.wait_until_whole()
        self.deploy()


class HaltTest(GuardCase):
    def resume_lost(self):
        self.run_vplc("resume", self.plant, "--lost", statuses=(0, 1))
        return self.status()["controllers"]

    def test_a_controller_that_only_waits_for_a_coupler_is_not_rebuilt(self):
        self.begin()
        self.run_vplc("coupler", self.plant, "steady", "c0", "off")
        self.wait_for_state("stopped")
        self.lines["steady"]["seed"] = 2
        self.assertIn("steady only waits", self.deploy(status=1))

    def test_a_controller_that_comes_back_is_stopped_however_it_left(self):
        self.lines["other"] = {"port": 2}
        self.begin()
        self.stop_hosts()
        other = self.lines.pop("other")
        self.deploy("--stopped")
        self.start_hosts()
        self.wait_until_whole()
        self.assertIn("other stays safe until `vplc start`", self.deploy("--rollback"))
        self.lines["other"] = other
        # Unlike the resume of one controller, this starts none that is stopped.
        self.wait_for(lambda: self.resume_lost()["other"]["primary"], "its run")
        self.assertEqual(self.read("other", "Run"), 0)
        self.wait_for_state("stopped", ["other"])
        self.wait_for(lambda: self.status_of("other").get("halts") == ["operator"], "its inputs")
        self.run_vplc("start", self.plant, "other")
        self.wait_for_couplers("other")

    def test_a_start_while_the_deploy_compiles_is_noticed(self):
        self.begin()
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.lines["steady"] |= {"period": "60ms", "seed": 2}
        self.describe()
        # It stores the code after its first look, and reads what is stored before it does so.
        (parcel,) = (self.folder / "revisions" / "code").iterdir()
        parcel.unlink()
        os.mkfifo(parcel)
        command = [VPLC, "deploy", self.plant]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as deploy:
            with open(parcel, "wb"):
                self.run_vplc("start", self.plant, "steady")
                self.wait_for_state("protected")
                parcel.unlink()
            self.assertIn(b"nothing was changed:\n  steady is running", deploy.stderr.read())
        self.assertEqual(len(self.revisions()), 1)
        self.assert_steady_never_restarted()

    def test_a_period_is_lengthened_with_its_task(self):
        self.edit(PROGRAM + TASK.format("50ms"))
        self.deploy("--stopped")
        self.edit(PROGRAM + TASK.format("100ms"))
        self.lines["steady"]["period"] = "100ms"
        self.assertIn("Revision 2 is in effect", self.deploy("--stopped"))


class ProgramTest(GuardCase):
    def test_a_repeated_rollback_stays_rolled_back(self):
        self.deploy("--stopped")
        self.edit(PROGRAM.replace("Run + 1", "Run + 2"))
        self.deploy("--stopped")
        self.deploy("--stopped", "--rollback")
        self.assertIn("No changes", self.deploy("--stopped", "--rollback"))
        self.deploy("--stopped", "--rollback", "--undo")
        first, second, third, fourth = (each["controllers"] for each in self.revisions())
        self.assertEqual((third, fourth), (first, second))

    def test_consent_covers_no_loss_that_was_not_shown(self):
        self.start_apart()
        self.wait_until_whole()
        self.stop_hosts()
        self.edit(PROGRAM.replace("Setpoint", "Renamed"))
        self.assertNotIn("Setpoint", self.deploy("--stopped", "--accept-loss"))
        self.start_hosts()

        def asks():
            return "Setpoint was dropped" in " ".join(map(self.alarms, self.hosts))

        self.wait_for(lambda: asks() or self.status()["controllers"]["steady"]["primary"], "a run")
        self.assertTrue(asks())

    def test_a_fault_names_the_line_that_was_deployed(self):
        source = PROGRAM.replace("Run + 1", "Run + 1 / (Setpoint - 1)")
        self.edit(source)
        self.begin()
        self.edit("// A remark\n" * 20 + source)
        self.deploy()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "1")
        self.wait_for_state("faulted")
        self.assertIn("counter.st:25:", self.status_of("steady")["fault"])

    def test_only_a_deploy_removes_a_key(self):
        self.lines["other"] = {"port": 2}
        self.deploy("--stopped")
        keys = self.folder / "keys" / "field-field.key"
        both = keys.read_text()
        del self.lines["other"]
        self.describe()
        self.run_vplc("check", self.plant)
        self.assertEqual(keys.read_text(), both)
        self.deploy("--stopped")
        self.assertNotIn("other", keys.read_text())

    def test_a_plant_that_is_only_frozen_is_not_taken_for_stopped(self):
        self.begin()
        for process in self.servers.values():
            process.send_signal(signal.SIGSTOP)
        self.edit(PROGRAM.replace("Run + 1", "Run + 2"))
        self.assertIn("a takes connections", self.deploy("--stopped", status=1))
        self.assertEqual(len(self.revisions()), 1)


class SeatCountTest(GuardCase):
    def seats(self):
        return self.revisions()[-1]["placements"]["steady"]["seats"]

    def test_a_plant_that_shrinks_outlives_a_death(self):
        self.hosts["d"] = 4
        self.stay_at_level_0_7()
        self.begin()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        gone = self.seats()[0]
        self.drain(gone)
        del self.hosts[gone]
        self.assertIn("steady would not outlive one host's death", self.deploy(status=1))
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.assertIn("~ controller steady: its number of seats", self.deploy())
        self.assertCountEqual(self.seats(), self.hosts)
        self.revive("steady")
        self.wait_until_whole()
        self.kill(self.primary_of("steady"))
        self.wait_for_state("protected")
        self.run_vplc("coupler", self.plant, "steady", "c0", "reboot")
        self.wait_for_couplers("steady")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)

    def test_a_plant_shrinks_under_a_running_controller(self):
        self.hosts["d"] = 4
        self.begin()
        gone = self.seats()[0]
        self.drain(gone)
        del self.hosts[gone]
        self.deploy()
        self.wait_until_whole()
        self.kill(self.primary_of("steady"))
        self.wait_for_state("protected")
        self.run_vplc("coupler", self.plant, "steady", "c0", "reboot")
        self.assert_steady_never_restarted()

    def test_a_stopped_controller_loses_nothing_when_a_host_is_added(self):
        self.begin()
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.hosts["d"] = 4
        self.assertNotIn("number of seats", self.deploy())
        self.run_vplc("start", self.plant, "steady")
        self.assert_steady_never_restarted()

    def test_a_plant_that_grows_is_told_how_to_get_its_spare(self):
        self.stay_at_level_0_7()
        self.begin()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "4711")
        self.hosts["d"] = 4
        lack = "steady would get no new standby"
        self.assertIn(lack, self.deploy("--keep-seats"))
        self.assertIn(lack, self.run_vplc("check", self.plant).stdout)
        self.servers["d"] = self.start("host", self.plant, "d")
        self.wait_until_whole()
        self.run_vplc("stop", self.plant, "steady")
        self.wait_for_state("stopped")
        self.assertNotIn(lack, self.deploy("--rebalance"))
        self.revive("steady")
        self.wait_until_whole()
        self.kill(self.primary_of("steady"))
        self.wait_for(lambda: "d" in self.hosts_of_copies("steady"), "a copy on the spare")
        self.assertEqual(self.read("steady", "Setpoint"), 4711)
