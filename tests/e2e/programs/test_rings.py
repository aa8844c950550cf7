"""What controllers that wait for each other run on as they start."""

from plant_case import own_network
from ring_case import RingCase


class RingTest(RingCase):
    def test_no_host_of_a_new_plant_starts_it_from_files(self):
        self.format_once(self.plant, "host1")
        said = self.run_vplc("host", self.plant, "host1", statuses=(2,)).stderr
        self.assertIn("these links form a ring", said)

    def test_the_sender_that_has_news_runs_first(self):
        self.restart_ring("cell")
        self.assertEqual(self.total("Changes"), 1)

    def test_a_rehearsal_has_the_present_time_of_day(self):
        self.restart_ring("cell", "line")
        self.assertGreater(self.total("Changes"), 0)
        self.assertEqual(self.total("Early"), 0)

    def test_a_guard_that_opened_in_the_stop_is_not_clear_by_way_of_an_echo(self):
        (self.folder / "line.st").write_text("""PROGRAM Member
            VAR Sent, Got, Echoes, Open : BOOL; Unguarded : DINT; END_VAR
            IF Echoes THEN Sent := Got; ELSE Sent := NOT Open; END_IF;
            IF Got AND Open THEN Unguarded := Unguarded + 1; END_IF; END_PROGRAM""")
        self.up()
        self.run_vplc("write", self.plant, "cell", "Echoes", "TRUE")
        self.let_cell_scan(5)
        self.wait_for(lambda: self.is_set("line", "Got"), "the echo")
        self.restart_line(("line", "Open"))
        self.assertFalse(self.is_set("line", "Got"))
        self.assertEqual(self.total("Unguarded"), 0)

    def states_after_start(self, statements):
        (self.folder / "line.st").write_text(
            f"PROGRAM Member VAR Sent, Got, Ratio, Scans : INT; END_VAR {statements} END_PROGRAM")
        self.start("up", self.plant)

        def states():
            return {each["state"] for each in self.status()["controllers"].values()}

        self.wait_for(lambda: "faulted" in states() or states() == {"protected"}, "the start")
        return states()

    def test_it_starts_though_each_divides_by_the_others_value(self):
        self.assertNotIn("faulted", self.states_after_start("Sent := 5; Ratio := 100 / Got;"))
        self.wait_for_state("protected")
        self.assertEqual(self.total("Ratio"), 40)

    def test_a_fault_that_stays_is_reported_and_nobody_runs(self):
        self.assertIn("faulted", self.states_after_start("Scans := 1; Ratio := 100 / Got;"))
        self.assertEqual(self.total("Scans"), 0)

    def test_a_controller_that_has_begun_halts_no_more(self):
        # About every second rehearsal has news.
        (self.folder / "line.st").write_text("""PROGRAM Member
            VAR Sent, Got : BOOL; Motor AT %QB0 : BYTE; END_VAR Motor := 1;
            Sent := LDT_TO_LINT(CURRENT_LDT()) / 1000 MOD 2 = 0; END_PROGRAM""")
        segment = (f'"20ms"\nwatchdog = "20s"\nsegment = {{ address = '
                   f'"{own_network(self.folder)}20:4200", couplers = ["0/1"] }}')
        self.rewrite_plant(
            self.plant.read_text().replace('"50ms"', segment).replace("100ms", "20ms")
            .replace("cell.Got", "oven.Got")
            + '[[link]]\nfrom = "oven.Sent"\nto = "cell.Got"\nwatchdog = "20s"\n'
            + '[[controller]]\nname = "oven"\nprogram = "line.st"\nperiod = "200ms"\n')
        self.controllers.append("oven")
        plant = self.up("--record", self.folder / "record")
        for _ in range(3):
            self.run_vplc("stop", self.plant, "line")
            self.wait_for_state("stopped")
            self.run_vplc("start", self.plant, "line")
            self.wait_for_state("protected")
            self.let_cell_scan(10)
        self.interrupt(plant)
        (rows,) = self.trace(self.folder / "record").values()
        is_on = [row["event"] == "applied" and row["outputs"] == "01" for row in rows]
        self.assertEqual(list(zip([False, *is_on], is_on)).count((False, True)), 4)
