"""A servo runs at 1,000 counts a period. A deploy gives its axis the lower addresses of another
drive, and the old one must make a quick stop. The simulated motor needs about 8,000 counts for one,
and 125,000 if it only loses its voltage. The control switches the power off instead.
"""

import time

from motion_plant import CONTROL, Plant, main, need, wait


PROGRAM = """PROGRAM Main
  VAR
    Belt : AXIS_REF := (Acceleration := 50000.0, Deceleration := 50000.0);
    Power : MC_Power; Run : MC_MoveVelocity;
    Status AT %%IB8 : BYTE; Low AT %%IW12 : UINT; Before : UINT; Way : DINT; Off : BOOL;
  END_VAR
  Power(Axis := Belt, Enable := NOT Off);
  Run(Axis := Belt, Execute := Power.Status OR Run.Execute, Velocity := 50000.0);
  IF Status <> 16#27 AND Run.Execute THEN Way := Way + TO_INT(Low - Before); END_IF;
  Before := Low;
END_PROGRAM
CONFIGURATION Line
  PROGRAM Main : Main;
  VAR_CONFIG
    Main.Belt.Drive.ControlWord AT %%QW%d : WORD; Main.Belt.Drive.Mode AT %%QB%d : SINT;
    Main.Belt.Drive.TargetPosition AT %%QD%d : DINT; Main.Belt.Drive.StatusWord AT %%IW%d : WORD;
    Main.Belt.Drive.ModeDisplay AT %%IB%d : SINT; Main.Belt.Drive.Position AT %%ID%d : DINT;
  END_VAR
END_CONFIGURATION
"""


def wired_at(first):
    return PROGRAM % ((first, first + 2, first + 4) * 2)


def test():
    with Plant(
        wired_at(8),
        'model = "servo"',
        couplers="[%s]" % ", ".join(["{ inputs = 8, outputs = 8, safe = [2] }"] * 2),
    ) as plant:
        plant.up()
        need(wait(lambda: plant.read("Main.Run.InVelocity") == "TRUE"), "the belt does not run")
        if CONTROL:
            plant.write("Main.Off", "TRUE")
        else:
            need(
                plant.deploy(wired_at(0)).returncode == 0, "the deploy was refused"
            )
        time.sleep(7)
        way = plant.read("Main.Way")
        return way < 20000, "a quick stop, of about 8,000 counts", f"the motor ran on for {way:.0f}"


main(test)
