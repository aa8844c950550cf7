"""A controller comes back after a power cut with no operator, if its description says so."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
from unittest import mock

from plant_case import PlantCase, own_network

PROGRAM = """
PROGRAM Line
VAR RETAIN Setpoint : DINT; Divisor : DINT := 1; END_VAR
VAR Lost, AtFirst : UDINT; Begun : BOOL; Motor AT %QD0 : DINT; END_VAR
Lost := LOST_SCANS();
IF NOT Begun THEN AtFirst := Lost; END_IF;
Begun := TRUE;
Motor := 100 / Divisor;
END_PROGRAM
"""
CONTROLLER = """period = "50ms"
after_power_loss = "restart"
[[controller.segment]]
address = "{network}9:4200"
couplers = [{{ name = "io", inputs = 1, outputs = 4 }}]
"""
HOSTS = ["host1", "host2", "host3"]


class UnattendedCase(PlantCase):
    def write_plant(self):
        self.write_small_plant(PROGRAM, CONTROLLER.format(network=own_network(self.folder)))

    def boot(self, hosts=HOSTS, with_field=True):
        self.live = [self.start("field", self.plant, "field")] if with_field else []
        self.live += [self.start("host", self.plant, host) for host in hosts]

    def begin(self, old="", new=""):
        self.plant.write_text(self.plant.read_text().replace(old, new))
        self.boot()
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "line", "Setpoint", "4711")

    def cut_the_power_and_boot(self, hosts=HOSTS, with_field=True):
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in self.live:
                process.send_signal(number)
        for process in self.live:
            process.wait()
        self.boot(hosts, with_field)

    def restarts(self):
        lines = self.run_vplc("events", self.plant, "--json").stdout.splitlines()
        return [each for each in map(json.loads, lines) if each["event"] == "restarted"]


class UnattendedTest(UnattendedCase):
    def deploy_with(self, old, new):
        self.plant.write_text(self.plant.read_text().replace(old, new))
        return self.run_vplc("deploy", self.plant).stdout

    def restart_after_one_server_has_outlived_the_others(self):
        self.begin('period = "50ms"', 'period = "50ms"\nstandbys = 2')
        self.signal_host("host1", signal.SIGKILL)
        self.wait_for(lambda: self.status_of("line")["standbys"] in (["host2"], ["host3"]), "two")
        self.signal_host("host2", signal.SIGKILL)
        self.wait_for_state("degraded")
        until = self.status_of("line")["cycle"] + 40
        self.wait_for(lambda: self.status_of("line")["cycle"] > until, "two seconds of scans")
        self.cut_the_power_and_boot()
        self.wait_for(self.restarts, "the restart")
        self.assertEqual(self.read("line", "Setpoint"), 4711)
        return self.status_of("line").get("halts", [])

    def test_it_comes_back_stopped_after_one_server_has_outlived_the_others(self):
        self.assertIn("operator", self.restart_after_one_server_has_outlived_the_others())

    def test_it_runs_again_after_that_if_the_disks_are_trusted(self):
        self.plant.write_text("trust_disks = true\n" + self.plant.read_text())
        self.assertNotIn("operator", self.restart_after_one_server_has_outlived_the_others())

    def test_it_runs_again_and_the_program_and_the_history_know_of_the_lost_scans(self):
        self.begin()
        self.assertEqual(self.read("line", "Lost"), 0)
        self.cut_the_power_and_boot()
        self.wait_for_state("protected")
        self.assertEqual(self.read("line", "Setpoint"), 4711)
        lost = self.read("line", "AtFirst")
        self.assertIn(lost, range(1, 21))
        self.wait_for(self.restarts, "the event")
        self.assertIn(f"about {lost} scan", self.restarts()[0]["message"])
        self.wait_until_whole()
        (self.folder / "line.st").write_text(PROGRAM.replace("100", "200"))
        self.run_vplc("deploy", self.plant)
        self.assertEqual(self.read("line", "Lost"), lost)

    def test_it_stays_stopped_or_faulted(self):
        self.begin()
        self.run_vplc("stop", self.plant, "line")
        self.cut_the_power_and_boot()
        self.wait_for_state("stopped")
        self.assertIn("operator", self.status_of("line")["halts"])
        self.wait_for(self.has_all_standbys, "all standbys")
        self.run_vplc("start", self.plant, "line")
        self.run_vplc("write", self.plant, "line", "Divisor", "0")
        self.wait_for_state("faulted")
        self.run_vplc("write", self.plant, "line", "Divisor", "1")
        self.cut_the_power_and_boot()
        self.wait_for_state("faulted")

    def test_a_coupler_with_stay_safe_waits_for_its_reset(self):
        self.begin("outputs = 4", "outputs = 4, stay_safe = true")
        self.cut_the_power_and_boot()
        self.wait_for(lambda: self.status_of("line").get("locked_couplers") == ["io"], "the lock")

    def test_a_deploy_changes_the_setting_of_a_running_controller(self):
        self.begin('"restart"', '"wait"')
        self.assertIn("after_power_loss", self.deploy_with('"wait"', '"restart"'))
        self.cut_the_power_and_boot()
        self.wait_until_whole()
        self.deploy_with('"restart"', '"wait"')
        self.cut_the_power_and_boot()
        self.wait_for_hosts()
        self.wait_for_state("lost")
        self.plant.write_text(self.plant.read_text().replace('"wait"', '"restart"'))
        for more in [], ["--rollback"]:
            said = self.run_vplc("deploy", self.plant, *more, statuses=(1,)).stderr
            self.assertIn("could start the machine at once", said)
        self.assertIn("Restored cycle", self.run_vplc("resume", self.plant, "line").stdout)
        self.wait_for(lambda: self.read("line", "Lost") > 0, "the count of lost scans")

    def test_it_comes_back_stopped_if_a_force_held_an_output_off(self):
        self.begin()
        self.run_vplc("force", self.plant, "line", "Motor", "0")
        self.cut_the_power_and_boot()
        self.wait_for(self.restarts, "the event")
        self.assertIn("It is stopped", self.restarts()[0]["message"])
        self.assertEqual(self.read("line", "Motor"), 0)
        self.run_vplc("start", self.plant, "line")
        self.cut_the_power_and_boot()
        self.wait_for_state("protected")

    def wait_without_host3(self):
        self.begin()
        self.run_vplc("deploy", self.plant)
        self.cut_the_power_and_boot(HOSTS[:2])
        self.wait_for(lambda: "restarts by itself once it hears host3" in self.run_vplc(
            "status", self.plant, statuses=(0, 1)).stdout, "the warning")

    def test_a_stop_holds_one_that_waits_for_a_host(self):
        self.wait_without_host3()
        self.assertIn("next run begins stopped", self.run_vplc("stop", self.plant, "line").stdout)
        self.cut_the_power_and_boot()
        self.assert_held()
        self.run_vplc("start", self.plant, "line")
        self.cut_the_power_and_boot()
        self.wait_for_state("protected")

    def assert_held(self):
        self.wait_for_state("stopped")
        self.assertEqual((self.read("line", "Motor"), self.read("line", "Setpoint")), (0, 4711))

    def test_a_hold_binds_a_host_that_lacks_its_revision(self):
        self.begin()
        self.run_vplc("deploy", self.plant)
        stale = shutil.copytree(self.folder / "revisions", self.folder / "stale")
        # Alone, host3 gets the newest state, so it will make the start.
        for host in HOSTS[:2]:
            process = self.live[1 + HOSTS.index(host)]
            self.wait_for_state("protected")
            process.terminate()
            process.wait()
        self.wait_for(lambda: self.run_vplc("read", self.plant, "line", "Motor",
                                            statuses=(0, 1)).returncode == 0, "host3 to go on")
        self.run_vplc("write", self.plant, "line", "Divisor", "2", statuses=(0, 1, 3))
        self.cut_the_power_and_boot(HOSTS[:2])
        self.wait_for(lambda: self.run_vplc("stop", self.plant, "line",
                                            statuses=(0, 1)).returncode == 0, "the hold")
        self.cut_the_power_and_boot([])
        self.start("host", self.plant, "host3", "--revisions", stale)
        for host in HOSTS[:2]:
            self.start("host", self.plant, host)
        self.assert_held()

    def test_a_stop_with_all_hosts_off_is_unconfirmed_but_holds_and_no_rollback_counts_it(self):
        self.begin()
        (self.folder / "line.st").write_text(PROGRAM.replace("100 /", "200 /"))
        self.run_vplc("deploy", self.plant)
        for process in self.live[1:]:
            process.terminate()
        for process in self.live[1:]:
            process.wait()
        self.assertIn("too few of its hosts",
                      self.run_vplc("stop", self.plant, "line", statuses=(1,)).stderr)
        self.cut_the_power_and_boot()
        self.assert_held()
        self.run_vplc("deploy", self.plant, "--rollback")
        self.run_vplc("start", self.plant, "line")
        self.wait_for(lambda: self.read("line", "Motor") == 100, "the first program")

    def lose_it_with_a_token_that_only_operates(self):
        self.begin()
        token = self.folder / "olga.token"
        self.run_vplc("token", self.plant, "issue", "olga", "--operate", "--file", token)
        self.deploy_with('"restart"', '"wait"')
        self.cut_the_power_and_boot()
        self.wait_for_state("lost")
        return token

    def assert_held_after_a_resume(self):
        self.cut_the_power_and_boot()
        self.wait_for(lambda: "resumed: 1 of 1" in self.run_vplc(
            "resume", self.plant, "--lost", statuses=(0, 1)).stdout
            or self.status()["controllers"]["line"]["primary"], "the resume")
        self.assert_held()

    def test_a_token_that_only_operates_holds_it_too(self):
        token = self.lose_it_with_a_token_that_only_operates()
        with mock.patch.dict(os.environ, VPLC_TOKEN_FILE=str(token)):
            self.wait_for(lambda: "Held." in self.run_vplc(
                "stop", self.plant, "line", statuses=(0, 1)).stdout, "the hold")
        self.wait_for(lambda: re.search("stop .*Held.*olga", self.run_vplc(
            "events", self.plant, statuses=(0, 1)).stdout), "the event")
        self.assert_held_after_a_resume()

    def test_the_api_holds_it_unless_the_stop_may_be_a_repeat(self):
        token = self.lose_it_with_a_token_that_only_operates().read_text().strip()

        def call(method, path, headers={}):
            host = http.client.HTTPConnection(f"{own_network(self.folder)}1:4100")
            with contextlib.closing(host):
                host.request(method, f"/v1/controllers/line/{path}",
                             headers={"Authorization": f"Bearer {token}", **headers})
                return json.load(host.getresponse())

        offer = {}
        self.wait_for(lambda: offer.update(call("GET", "id")) or "id" in offer, "an id")
        repeat = {"Idempotency-Key": offer["id"]}
        self.wait_for(lambda: "with no id" in call("POST", "stop", repeat)["message"], "a refusal")
        self.wait_for(lambda: "Held." in call("POST", "stop")["message"], "the hold")
        self.assert_held_after_a_resume()

    def test_a_deploy_holds_one_that_waits_for_a_host(self):
        self.wait_without_host3()
        self.deploy_with('"restart"', '"wait"')
        self.start("host", self.plant, "host3")
        self.wait_for_state("lost")
        self.assertIn("Restored cycle", self.run_vplc("resume", self.plant, "line").stdout)

    def test_another_value_is_refused(self):
        self.plant.write_text(self.plant.read_text().replace('"restart"', '"resume"'))
        self.assertIn("restart", self.run_vplc("check", self.plant, statuses=(2,)).stderr)
