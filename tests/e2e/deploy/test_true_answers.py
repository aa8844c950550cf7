"""What a deploy accepts also works, and what it says is so."""

import base64
import hashlib
import random
import re
import signal
import socket
import subprocess
import time

from deploy import test_behind, test_lost_lines
from plant_case import PATIENCE_SECONDS, VPLC, own_network

CUT = """#include <arpa/inet.h>
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr* to, socklen_t size) {
  if (((const struct sockaddr_in*)to)->sin_addr.s_addr != inet_addr(CUT))
    return syscall(SYS_connect, socket, to, size);
  errno = EHOSTUNREACH;
  return -1;
}
"""
FAILED_SYNC = """#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  struct stat own, bad;
  if (fstat(file, &own) != 0 || stat(BAD, &bad) != 0 || own.st_ino != bad.st_ino)
    return syscall(SYS_fsync, file);
  errno = EIO;
  return -1;
}
"""


class StoppedTest(test_lost_lines.VersionCase):
    def refusal_of(self, old, new):
        self.run_vplc("deploy", self.plant, "--stopped")
        self.rewrite_plant(self.plant.read_text().replace(old, new))
        return self.run_vplc("deploy", self.plant, "--stopped", statuses=(1, 2)).stderr

    def test_a_stated_overload_is_refused(self):
        self.lines = {f"k{port}": {"port": port, "hosts": list("abc")} for port in range(4)}
        self.describe()
        self.assertIn("busiest core", self.refusal_of("period", 'scan_cost = "40ms"\nperiod'))

    def test_a_host_with_no_seat_gets_one_only_when_asked(self):
        self.deploy("--stopped")
        self.hosts["d"] = 4
        self.servers = {name: self.start("host", self.plant, name) for name in "abc"}
        self.field = self.start("field", self.plant, "field")
        self.wait_until_whole()
        self.deploy("--keep-seats")
        self.stop_plant()
        self.assertIn("No changes", self.deploy("--stopped"))
        self.deploy("--stopped", "--rebalance")
        self.assertIn("d", self.revisions()[-1]["placements"]["steady"]["seats"])

    def test_a_name_that_etcd_cannot_keep_apart_is_refused(self):
        self.heading = f'name = "mill/1"\netcd = ["http://{own_network(self.folder)}200:2379"]\n'
        self.describe()
        self.assertIn("has a slash", self.run_vplc("check", self.plant, statuses=(2,)).stderr)

    def test_an_old_file_misses_no_key_and_no_period(self):
        keys = next(self.folder.glob("keys/*field*"))
        old, old_keys = self.plant.read_text(), keys.read_text()
        self.lines["capper"] = {"port": 2, "period": "70ms"}
        self.deploy("--stopped")
        self.rewrite_plant(old)
        keys.write_text(old_keys)
        self.run_vplc("check", self.plant)
        with self.subTest("check"):
            self.assertIn("capper", keys.read_text())
        self.assertIn("  70ms:", self.try_vplc("doctor", self.plant, "--duration", "100ms").stdout)

    def test_a_check_keeps_the_key_that_a_rekey_has_given_a_field(self):
        keys = next(self.folder.glob("keys/*field*"))
        subprocess.run(["touch", "-d", "yesterday", self.folder / "keys/host.key"], check=True)
        keys.write_text(newer := "steady " + "5" * len(keys.read_text().split()[1]) + "\n")
        self.assertIn("does not match", self.run_vplc("check", self.plant).stderr)
        self.assertEqual(keys.read_text(), newer)

    def test_a_deployed_data_folder_that_a_host_does_not_use_is_an_alarm(self):
        self.rewrite_plant(self.plant.read_text().replace('"b"\n', '"b"\ndata = "new-disk"\n'))
        self.run_vplc("deploy", self.plant, "--stopped")
        self.describe()
        self.start("host", self.plant, "b")
        self.wait_for_alarm("b", "does not save in the deployed `data` folder")

    def test_a_mistake_in_the_file_does_not_stop_a_deployed_plant_from_coming_up(self):
        self.deploy("--stopped")
        self.rewrite_plant(self.plant.read_text().replace("period", "peroid"))
        for host in self.hosts:
            self.run_vplc("format", self.plant, host)
        self.up()


class RunningTest(test_lost_lines.VersionCase):
    def setUp(self):
        super().setUp()
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = list("abc")
        self.describe()
        self.start_apart()
        self.wait_until_whole()
        self.deploy()

    def test_a_change_that_the_hosts_make_first_is_counted(self):
        self.edit(2)
        deploy = self.suspended_once_recorded()
        self.wait_for(lambda: not self.try_vplc("read", self.plant, "steady", "Version").returncode,
                      "the hosts to change it")
        self.assertIn("Running controllers changed: 1", self.go_on(deploy))

    def test_one_that_is_overtaken_advises_no_rollback(self):
        self.edit(2)
        deploy = self.suspended_once_recorded()
        self.edit(3)
        self.deploy()
        self.assertNotIn("--rollback", self.go_on(deploy))

    def test_one_that_has_recorded_nothing_advises_no_rollback(self):
        self.edit(2)
        # Where this host would write the new source.
        (kept,) = self.folder.glob("*/a/revisions")
        source = (self.folder / "counter.st").read_bytes()
        (kept / hashlib.blake2b(source, digest_size=16).hexdigest()).touch()
        for _ in range(2):
            self.assertRegex(self.deploy(status=1), "revision 2 is recorded.*--rollback")
        self.edit(3)
        said = self.deploy(status=1)
        self.assertIn("this change was not recorded", said)
        self.assertNotIn("--rollback", said)
        self.assertEqual(len(self.revisions()), 2)

    def suspended_once_recorded(self):
        deploy = self.enterContext(subprocess.Popen(
            [VPLC, "deploy", self.plant], stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        self.addCleanup(deploy.kill)
        give_up = time.monotonic() + PATIENCE_SECONDS
        while not (self.folder / "revisions/2.json").exists():
            self.assertLess(time.monotonic(), give_up)
            time.sleep(0.001)
        deploy.send_signal(signal.SIGSTOP)
        return deploy

    def go_on(self, deploy):
        deploy.send_signal(signal.SIGCONT)
        said = deploy.communicate()[0].decode()
        self.assertGreaterEqual(deploy.returncode, 0, f"a signal ended it after: {said}")
        return said

    def deploy_a_coupler_that_does_not_answer(self):
        address = own_network(self.folder) + "100", 4300
        self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind(address)
        program = self.folder / "counter.st"
        program.write_text(program.read_text().replace("Run", "Walk"))
        self.rewrite_plant(self.plant.read_text() + "[[controller.segment]]\n"
                           'address = "{}:{}"\ncouplers = ["2/2"]\n'.format(*address))
        self.assertIn("is recorded", self.run_vplc("deploy", self.plant, statuses=(1,)).stderr)

    def test_consent_for_one_controller_leaves_no_other_two_revisions_behind(self):
        self.lines["other"] = other = {"port": 2}
        self.deploy()
        self.wait_for_state("protected")
        self.run_vplc("write", self.plant, "other", "Setpoint", "5")
        self.run_vplc("stop", self.plant, "other")
        del self.lines["other"]
        self.deploy()
        self.lines = {"other": other} | self.lines
        self.describe()
        (self.folder / "less.st").write_text(test_behind.WITHDRAWN)
        self.rewrite_plant(self.plant.read_text().replace("counter.st", "less.st", 1))
        self.deploy_a_coupler_that_does_not_answer()
        self.wait_for(lambda: "would lose" in "".join(map(self.alarms, self.hosts)), "an alarm")
        count = len(self.revisions())
        self.run_vplc("deploy", self.plant, "--accept-loss", statuses=(1,))
        self.assertEqual(len(self.revisions()), count)

    def test_a_rollback_keeps_a_force_that_the_running_program_has(self):
        self.deploy_a_coupler_that_does_not_answer()
        self.run_vplc("force", self.plant, "steady", "Run", "1")
        self.run_vplc("deploy", self.plant, "--rollback")

    def test_a_primary_that_only_the_command_cannot_reach_is_no_failure(self):
        self.primary_of("steady", seat=0)
        library = self.folder / "cut.so"
        subprocess.run(["cc", "-shared", "-fPIC", f'-DCUT="{own_network(self.folder)}1"', "-o",
                        library, "-xc", "-"], input=CUT, text=True, check=True)
        self.edit(2)
        self.run_vplc("deploy", self.plant, statuses=(0, 3), wrapper=(
            "env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"))

    def test_a_failed_sync_after_the_record_says_that_it_is_recorded(self):
        library = self.folder / "sync.so"
        subprocess.run(["cc", "-shared", "-fPIC", f'-DBAD="{self.folder / "revisions"}"', "-o",
                        library, "-xc", "-"], input=FAILED_SYNC, text=True, check=True)
        count = len(self.revisions())
        self.edit(2)
        done = self.run_vplc("deploy", self.plant, statuses=(1,), wrapper=(
            "env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"))
        self.assertEqual(len(self.revisions()), count + 1)
        self.assertIn(f"revision {count + 1} is recorded", done.stderr)

    def test_a_replacement_takes_the_new_order_of_hosts(self):
        self.kill("c")
        self.wait_for_state("protected")
        self.hosts["e"] = self.hosts.pop("c") + 2
        self.lines["steady"]["hosts"] = list("eab")
        self.describe()
        self.wait_for(lambda: "c is in service" not in self.try_vplc("deploy", self.plant).stderr,
                      "the primary to drop the dead standby")
        self.deploy()
        placement = self.revisions()[-1]["placements"]["steady"]
        self.assertEqual([placement["seats"][seat] for seat in placement["order"]], [*"eab", ""])


class FirstDeployTest(test_lost_lines.VersionCase):
    def test_hosts_give_sources_of_any_size(self):
        self.hosts = {"a": 1}
        self.lines = {f"k{port}": {"port": port, "standbys": 0} for port in range(3)}
        self.describe()
        for name in self.lines:
            notes = base64.encodebytes(random.Random(name).randbytes(4_500_000)).decode()
            (self.folder / f"{name}.st").write_text(f"{test_behind.GOOD}(*\n{notes}*)\n")
            self.rewrite_plant(self.plant.read_text().replace("counter.st", f"{name}.st", 1))
        self.start("host", self.plant, "a")
        self.wait_for_hosts()
        self.assertIn("No changes", self.run_vplc("deploy", self.plant, "--dry-run").stdout)

    def test_a_removed_coupler_does_not_keep_its_controller_from_starting(self):
        self.lines["steady"]["couplers"] = 3
        self.describe()
        self.start_apart()
        self.wait_until_whole()
        self.lines["steady"]["couplers"] = 2
        (self.folder / "counter.st").write_text(
            test_behind.GOOD.replace("Run : DINT", "Weight AT %ID4 : DINT; Run : DINT"))
        self.deploy()
        self.stop_hosts()
        self.start_hosts()
        self.wait_for_state("protected")

    def describe_with_no_couplers(self):
        self.describe()
        couplers = r"model = .*\n|\[\[controller.segment]]\n.*\n.*\n"
        self.rewrite_plant(re.sub(couplers, "", self.plant.read_text()))

    def test_a_host_that_is_not_up_yet_is_not_needed_to_break_ties(self):
        self.lines = {f"k{port}": {"port": port} for port in range(4)}
        self.describe_with_no_couplers()
        self.start_hosts()
        self.wait_until_whole()
        self.hosts["d"] = 4
        self.describe_with_no_couplers()
        self.run_vplc("deploy", self.plant)
        self.wait_for_state("protected")
        self.kill("a")
        for name in self.lines:
            write = ("write", self.plant, name, "Setpoint", "7")
            self.wait_for(lambda: self.try_vplc(*write).returncode == 0, f"a write to {name}")

    def test_the_last_tie_breaker_is_not_removed(self):
        self.describe_with_no_couplers()
        self.start_hosts()
        self.wait_until_whole()
        self.drain("c")
        del self.hosts["c"]
        self.describe_with_no_couplers()
        self.assertIn("a third host", self.run_vplc("deploy", self.plant, statuses=(1,)).stderr)


class SlowTest(test_lost_lines.VersionCase):
    def test_a_coupler_is_added_at_a_period_of_over_ten_seconds(self):
        self.lines["steady"] |= {"period": "12s", "watchdog": "60s"}
        self.describe()
        self.start_apart()
        self.lines["steady"]["couplers"] = 2
        self.deploy()


class EtcdTest(test_lost_lines.VersionCase, test_behind.AlarmEtcdCase):
    def test_a_slow_deploy_does_not_take_a_number_that_has_been_deleted(self):
        direct = self.heading
        request = self.deploy_with_its_request_held()
        self.heading = direct
        for version in (3, 4, 5):
            self.edit(version)
            self.deploy("--keep-revisions", "2")
        listed = self.run_vplc("revisions", self.plant).stdout
        test_lost_lines.DIRECT.open(*request).close()
        self.assertEqual(self.run_vplc("revisions", self.plant).stdout, listed)
