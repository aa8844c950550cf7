"""`vplc deploy` gives a running plant other periods, watchdogs, cores, addresses and tuning."""

import os
import signal
import time

from plant_case import PlantCase, own_network

PROGRAM = """PROGRAM Counter
VAR
    Echo AT %IW0 : UINT;
    Ticks AT %QW0 : UINT;
    Run, Ms : DINT;
    Clock : TON;
END_VAR
VAR RETAIN Scans : DINT; END_VAR
    Scans := Scans + 1;
    Run := Run + 1;
    Ticks := DINT_TO_UINT(Run);
    Clock(IN := TRUE, PT := T#1h);
    Ms := TIME_TO_DINT(Clock.ET);
END_PROGRAM
"""


class SettingsTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(
            PROGRAM,
            'period = "50ms"\nwatchdog = "10s"\nmodel = "loopback"\n[[controller.segment]]\n'
            f'address = "{own_network(self.folder)}9:4200"\ncouplers = "2/2"\n',
        )

    def edit(self, old, new):
        self.assertIn(old, self.plant.read_text())
        self.rewrite_plant(self.plant.read_text().replace(old, new))

    def deploy(self, *options, statuses=(0,)):
        done = self.run_vplc("deploy", self.plant, *options, statuses=statuses)
        return done.stdout + done.stderr

    def values(self, *tags):
        return list(map(int, self.run_vplc("read", self.plant, "line", *tags).stdout.split()))

    def wait_for_period(self, milliseconds):
        """A stall may cost periods, so it looks until a few scans have missed none."""

        def has_it():
            run, began = self.values("Run", "Ms")
            time.sleep(3 * milliseconds / 1000)
            later, ended = self.values("Run", "Ms")
            return later > run and ended - began == milliseconds * (later - run)

        self.wait_for(has_it, f"a period of {milliseconds} ms")

    def end(self, up, record):
        """It has had one run, in which the coupler never went safe. Returns the report."""
        self.assertEqual(*self.values("Scans", "Run"))
        self.assertEqual(self.interrupt(up), 0)
        self.assert_never_safe(self.trace(record))
        return self.verify(record)

    def test_a_period_changes_while_it_runs_and_is_rolled_back(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.edit('"50ms"', '"120ms"')
        self.edit('"10s"', '"12s"')
        output = self.deploy()
        self.assertIn("~ controller line: period = 120ms, was 50ms\n", output)
        self.assertIn("~ coupler line/c0: watchdog = 12s, was 10s\n", output)
        self.assertIn("Running controllers changed: 1", output)
        self.assertNotIn("warning", output)
        self.wait_for_period(120)

        # A host that starts now is one of the same run.
        primary = self.primary_of("line")
        self.signal_host(primary, signal.SIGKILL)
        host = self.start("host", self.plant, primary)
        self.wait_until_whole()
        self.edit('"120ms"', '"20ms"')
        self.deploy()
        self.wait_for_period(20)
        self.deploy("--rollback")
        self.wait_for_period(120)
        self.assertEqual(*self.values("Scans", "Run"))
        self.interrupt(host)
        self.assertEqual(self.interrupt(up), 0)
        self.assert_never_safe(self.trace(record))

    def test_a_stopped_controller_changes_as_a_running_one_does(self):
        """So no start can get in the deploy's way. The steps are those of release 0.7.0."""
        self.up()
        self.run_vplc("stop", self.plant, "line")
        self.edit('"50ms"', '"120ms"')
        self.assertEqual(self.status_of("line")["period_ms"], 50)
        self.assertIn("~ controller line: period = 120ms, was 50ms\n", self.deploy())
        self.assertEqual(self.status_of("line")["period_ms"], 120)
        self.run_vplc("resume", self.plant, "line")
        self.run_vplc("start", self.plant, "line")
        self.wait_for_period(120)
        self.assertEqual(*self.values("Scans", "Run"))

    def test_a_controller_that_is_cut_from_its_couplers_needs_no_stop(self):
        self.up()
        self.deploy()
        (field,) = [pid for pid, words in self.processes().items() if words[1] == "field"]
        primary = self.primary_of("line")
        os.kill(field, signal.SIGSTOP)
        self.addCleanup(os.kill, field, signal.SIGCONT)
        self.signal_host(primary, signal.SIGKILL)
        self.start("host", self.plant, primary)
        self.wait_for_hosts()
        self.wait_for_state("unknown")
        self.edit('"50ms"', '"120ms"')
        self.deploy(statuses=(1, 3))
        os.kill(field, signal.SIGCONT)
        self.wait_until_whole()
        self.wait_for_period(120)
        self.assertEqual(*self.values("Scans", "Run"))

    def test_a_field_that_started_on_the_edit_keeps_its_couplers(self):
        for name in ("host1", "host2", "host3"):
            self.start("host", self.plant, name)
        self.wait_for_hosts()
        self.edit('"50ms"', '"120ms"')
        self.start("field", self.plant, "field", log_name="field.log")
        self.wait_until_whole()
        self.wait_for(lambda: self.read("line", "Echo") > 0, "the coupler")
        self.deploy()
        log = self.folder / "field.log"
        self.wait_for(lambda: "has the couplers of revision 2" in log.read_text(), "the field")
        self.assertNotIn("rebuilds", log.read_text())

    def test_the_checker_goes_by_the_period_in_force(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        self.edit('"50ms"', '"300ms"')
        self.deploy()
        self.wait_for_period(300)
        report = self.end(up, record)
        self.assertEqual([each["period_ms"] for each in report["periods"]], [50, 300])

    def test_a_drained_host_takes_other_cores_and_the_plant_other_tuning(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        pid = self.pid_of("host1")
        self.edit('name = "host1"\n', 'name = "host1"\ncores = 3\n')
        self.rewrite_plant(self.plant.read_text() + '[tuning]\nlead = 0.2\nchanges = "compare"\n')
        self.assertIn("host1 is in service. Empty it first", self.deploy(statuses=(1,)))
        self.run_vplc("drain", self.plant, "host1")
        self.assertIn("~ the cores of host1\n~ the tuning\n", self.deploy())
        self.run_vplc("drain", self.plant, "host1", "--undo")
        self.wait_until_whole()
        self.assertEqual(self.primary_of("line", seat=0), "host1")
        self.assertEqual(self.pid_of("host1"), pid)
        self.end(up, record)

    def test_a_drained_host_restarts_at_another_address(self):
        self.up()
        self.deploy()
        self.run_vplc("drain", self.plant, "host2")
        self.edit(f"{own_network(self.folder)}2:", f"{own_network(self.folder)}7:")
        self.assertIn("~ the address of host2, from when it next starts", self.deploy())
        self.signal_host("host2", signal.SIGKILL)
        self.start("host", self.plant, "host2")
        self.wait_for_hosts()
        self.run_vplc("drain", self.plant, "host2", "--undo")
        self.wait_until_whole()
        self.assertIn("host2", self.hosts_of_copies("line"))
        self.assertEqual(*self.values("Scans", "Run"))
