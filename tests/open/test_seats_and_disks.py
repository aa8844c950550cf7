"""Open bugs of starts, stops and disks."""

import shutil

from known_bug import known_bug
from reshape.test_moves import MovesCase
from reshape.test_replaced_hosts import HostsCase

TABLE_BYTES = 500_000


class DisksCase(HostsCase):
    def add_large_controller(self, qualifier):
        (self.folder / "large.st").write_text(
            f"PROGRAM Large VAR {qualifier} Table : ARRAY[1..{TABLE_BYTES}] OF BYTE; END_VAR "
            f"VAR i : DINT; END_VAR FOR i := 3 TO {TABLE_BYTES} DO Table[i] := 1; END_FOR "
            "END_PROGRAM")
        self.rewrite_plant(self.plant.read_text()
                           + '[[controller]]\nname = "large"\nprogram = "large.st"\n'
                           + 'period = "200ms"\n')
        self.run_vplc("deploy", self.plant)
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "large", "Table[2]", "1")

    def largest_log(self):
        return max(map(len, self.logs_of("abc").values()))

    def logs_of(self, hosts):
        logs = [self.folder / "data" / host / "retained.log" for host in hosts]
        return {log: log.read_bytes() for log in logs}

    def resume_with(self, logs):
        self.cut_the_power()
        for log, content in logs.items():
            log.write_bytes(content)
        self.boot()
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "steady")


class ThreeHostsTest(DisksCase):
    def test_a_write_outlives_disks_that_are_all_put_back(self):
        old = self.logs_of("abc")
        self.write(4712)
        self.resume_with(old)
        with known_bug("all-disks-go-back", "4711 != 4712"):
            self.assertEqual(self.read("steady", "Setpoint"), 4712)

    def test_a_stop_outlives_the_disks_that_had_it(self):
        old = self.logs_of("abc")
        self.run_vplc("stop", self.plant, "steady")
        self.resume_with(old)
        halts = self.status_of("steady").get("halts", [])
        with known_bug("all-disks-go-back", "'operator' not found"):
            self.assertIn("operator", halts)

    def test_two_hosts_start_after_a_clean_stop(self):
        self.stop_hosts()
        self.interrupt(self.field)
        self.field = self.start("field", self.plant, "field")
        for host in "ab":
            self.start_host(host)
        self.wait_for(lambda: "cannot start without c" in str(self.status()), "the alarm")
        primary = self.status()["controllers"]["steady"]["primary"]
        with known_bug("clean-start-needs-every-host", "unexpectedly None"):
            self.assertIsNotNone(primary)

    def test_the_log_is_no_larger_for_variables_that_are_not_retained(self):
        self.add_large_controller("")
        self.assertLess(self.largest_log(), TABLE_BYTES)

    def test_a_removed_controller_leaves_the_log(self):
        self.add_large_controller("RETAIN")
        self.run_vplc("stop", self.plant, "large")
        with_it = self.plant.read_text()
        self.deploy_once_it_may()
        self.stop_hosts()
        self.start_hosts()
        self.wait_until_whole()
        self.wait_for(lambda: self.largest_log() < TABLE_BYTES, "the logs to shrink")
        self.rewrite_plant(with_it)
        self.run_vplc("deploy", self.plant)
        self.wait_for_state("lost", ["large"])
        self.run_vplc("resume", self.plant, "large")
        self.assertEqual(self.read("large", "Table[2]"), 1)
        self.wait_for(lambda: not list(self.folder.glob("data/*/*removed*")), "their files to go")


class RelocationTest(MovesCase):
    def lay_out(self):
        super().lay_out()
        self.stay_at_level_0_7()

    def test_a_controller_that_runs_where_it_was_takes_calls(self):
        """The relocation is recorded first, and reaches the hosts only once the line runs again."""
        data, revisions = self.folder / "data", self.folder / "revisions"
        self.stop_hosts()
        old, earlier = shutil.copytree(data, self.folder / "old"), set(revisions.glob("*.json"))
        self.start_hosts()
        self.wait_until_whole()
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"]["hosts"] = ["c", "d"]
        self.deploy_once_it_may("--accept-loss")
        self.cut_the_power()
        shutil.rmtree(data)
        old.rename(data)
        later = [file.rename(self.folder / file.name)
                 for file in sorted(set(revisions.glob("*.json")) - earlier)]
        self.boot()
        self.wait_for_state("protected", ["steady"])
        for file in later:
            file.rename(revisions / file.name)
        done = self.run_vplc("read", self.plant, "steady", "Setpoint", statuses=(0, 1))
        self.assertIn(self.status_of("steady")["primary"], ("a", "b"))
        with known_bug("refused-relocation-traps-a-controller", "1 != 0"):
            self.assertEqual(done.returncode, 0)
