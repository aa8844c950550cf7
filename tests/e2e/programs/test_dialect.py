"""What a program's text means goes with it through deploys, restarts and recordings."""

from plant_case import HELD, LATE, PlantCase, own_network

PROGRAM = """
FUNCTION_BLOCK Tally
  VAR_INPUT EN : BOOL; END_VAR VAR Calls : DINT; END_VAR VAR NON_RETAIN Mark : DINT; END_VAR
  Calls := Calls + 1;
END_FUNCTION_BLOCK
PROGRAM Line
  VAR Inlet AT %QW0 : UINT; Outlet AT %QW1 : UINT; END_VAR
  VAR RETAIN Idle : Tally; Recipe : ARRAY[1..3] OF INT; END_VAR
  Idle(EN := FALSE); Inlet := 1000; Outlet := 2000;
END_PROGRAM
"""


class DialectTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(
            PROGRAM,
            'period = "100ms"\naddresses = "words"\n[[controller.segment]]\n'
            f'address = "{own_network(self.folder)}9:4200"\ncouplers = "1/4"\n',
        )

    def values(self, *tags):
        return self.run_vplc("read", self.plant, "line", *tags).stdout.splitlines()

    def test_offline_the_overlap_is_refused_and_the_setting_mends_it(self):
        run = ("run", self.folder / "line.st", "--scans", "1")
        self.assertIn("--addresses words", self.run_vplc(*run, statuses=(2,)).stderr)
        self.assertIn("1,1000,2000", self.run_vplc(*run, "--addresses", "words").stdout)

    def test_the_tool_of_pasted_text_is_stated_outside_it(self):
        (self.folder / "line.st").write_text(
            "PROGRAM Line VAR r : REAL := 2.5; n AT %QW0 : INT; END_VAR n := TO_INT(r);")
        run = ("run", self.folder / "line.st", "--scans", "1")
        self.assertIn("1,3", self.run_vplc(*run, "--tool", "twincat").stdout)
        self.assertIn("--tool must be codesys, twincat, openplc, beremiz or standard",
                      self.run_vplc(*run, "--tool", "tia", statuses=(2,)).stderr)
        self.assertIn("line has the meanings of the standard.\nIf text comes from",
                      self.run_vplc("check", self.plant).stdout)
        self.up()
        self.wait_for(lambda: self.values("n") == ["2"], "the standard's rounding")
        self.rewrite_plant(
            self.plant.read_text().replace("addresses", 'tool = "codesys"\naddresses'))
        self.assertIn("line has the meanings of CODESYS and TwinCAT.",
                      self.run_vplc("check", self.plant).stdout)
        self.assertIn("the tool whose meanings", self.run_vplc("deploy", self.plant).stdout)
        self.wait_for(lambda: self.values("n") == ["3"], "the rounding of CODESYS")

    def test_a_changed_line_is_listed_although_a_stop_value_is_missing(self):
        (self.folder / "line.st").write_text(
            "PROGRAM Line VAR Run : BOOL; Left : CTD; END_VAR Left(CD := Run); END_PROGRAM")
        self.rewrite_plant(self.plant.read_text() + '[modbus_server]\n[[expose]]\n'
                           'tag = "line.Run"\ncoil = 0\nwritable = true\n')
        done = self.run_vplc("check", self.plant, "--changes", statuses=(2,))
        self.assertIn("this counter now stops at 0", done.stdout)
        self.assertIn("needs a 'stop_value'", done.stderr)

    def test_it_lasts_through_a_deploy_a_replay_and_a_restart(self):
        record = self.folder / "record"
        up = self.up("--record", record)
        for tag, value in (("Recipe", "[1, 2, 3]"), ("Recipe", "[7]"), ("Idle.Mark", "5")):
            self.run_vplc("write", self.plant, "line", tag, value)
        (self.folder / "line.st").write_text(PROGRAM.replace("2000", "3000"))
        self.run_vplc("deploy", self.plant)
        tags = ("Inlet", "Outlet", "Recipe", "Idle.Calls", "Idle.Mark")
        self.assertEqual(self.values(*tags), ["1000", "3000", "[7, 2, 3]", "0", "5"])
        self.assertEqual(self.interrupt(up), 0)
        replayed = self.run_vplc("replay", self.plant, "line", record).stdout
        self.assertIn("Inlet := 1000;\nOutlet := 3000;", replayed)
        self.assertIn("Calls := 0", replayed)
        self.run_vplc("verify", self.plant, record, statuses=(HELD, LATE))

        self.up()
        self.assertEqual(self.values(*tags), ["1000", "3000", "[7, 2, 3]", "0", "0"])
