"""Axes in a whole plant."""

import json
import pathlib
import shutil

from plant_case import PlantCase, own_network

EXAMPLE = pathlib.Path(__file__).parents[3] / "examples" / "rotary"
SHAFT = """PROGRAM Line
VAR
  Shaft : AXIS_REF_VIRTUAL := (Acceleration := 1.0E6, Deceleration := 1.0E6);
  Power : MC_Power;
  Turn : MC_MoveVelocity;
END_VAR
Power(Axis := Shaft, Enable := TRUE);
Turn(Axis := Shaft, Execute := Power.Status, Velocity := 10.0);
END_PROGRAM
"""


class ShaftTest(PlantCase):
    def write_plant(self):
        self.write_small_plant(SHAFT, 'period = "100ms"\n')

    def shaft(self, member):
        return self.run_vplc("read", self.plant, "line", "Shaft." + member).stdout.strip()

    def test_a_stop_ends_its_motion(self):
        self.up()
        self.wait_for(lambda: self.shaft("SetVelocity") == "10.0", "the shaft turns")
        self.run_vplc("stop", self.plant, "line")
        position = self.shaft("SetPosition")
        self.run_vplc("start", self.plant, "line")
        self.wait_for(lambda: self.shaft("ErrorID") == "mcErrorHalted", "the error")
        self.assertEqual(self.shaft("SetPosition"), position)

    def test_a_plan_names_an_axis_that_gets_other_addresses(self):
        self.up()
        encoder = "VAR_CONFIG Line.Shaft.Drive.Position AT %ID0 : DINT; END_VAR\n"
        (self.folder / "line.st").write_text(SHAFT.replace("_VIRTUAL", "") + encoder)
        plan = self.run_vplc("deploy", self.plant, "--dry-run").stdout
        self.assertIn("~ the axis Shaft gets other addresses, so it stops", plan)

    def test_the_rotary_filler_rides_through_kills_on_simulated_time(self):
        plant = shutil.copytree(EXAMPLE, self.folder / "rotary") / "plant.toml"
        options = ["--duration", "20s", "--kills", "20", "--json"]
        report = json.loads(self.run_vplc("simulate", "--plant", plant, *options).stdout)
        self.assertEqual(report["verdict"], "held")
        self.assertEqual(report["standby_took_over"], 20)
        self.assertEqual((report["model_damage"], report["safe_trips"]), (0, 0))
        self.assertGreaterEqual(report["outputs_checked"], 49_000)


class DriveTest(PlantCase):
    def write_plant(self):
        shutil.copytree(EXAMPLE, self.folder, dirs_exist_ok=True)
        text = self.plant.read_text().replace("127.0.3.", own_network(self.folder))
        self.plant.write_text(text.replace('"2ms"', '"50ms"\nwatchdog = "10s"'))
        self.run_vplc("check", self.plant)

    def test_a_controller_with_drives_takes_a_new_period_only_when_stopped(self):
        self.up()
        self.rewrite_plant(self.plant.read_text().replace('"10s"', '"12s"'))
        self.run_vplc("deploy", self.plant)
        self.rewrite_plant(self.plant.read_text().replace('"50ms"', '"40ms"'))
        refusal = self.run_vplc("deploy", self.plant, statuses=(1,)).stderr
        self.assertIn("setpoints of filler.Carousel jump", refusal)
        self.run_vplc("stop", self.plant, "filler")
        self.assertIn("filler stays safe until", self.run_vplc("deploy", self.plant).stdout)
