"""A deploy moves an axis whose drive takes longer for its quick stop than the deploy waits. It must
say what the change waits for, and the hosts must make it once the drive has stopped. In the control
the stop is short.
"""

from modbus_mocks import Drives, device
from programs_plant import CONTROL, Plant, main, need, wait


PROGRAM = """PROGRAM Main
  VAR Belt : AXIS_REF; Power : MC_Power; END_VAR
  Power(Axis := Belt, Enable := TRUE);
END_PROGRAM
CONFIGURATION Line
  PROGRAM Main : Main;
  VAR_CONFIG
    Main.Belt.Drive.ControlWord AT %%QW%d : WORD; Main.Belt.Drive.TargetPosition AT %%QD%d : DINT;
    Main.Belt.Drive.StatusWord AT %%IW%d : WORD; Main.Belt.Drive.Position AT %%ID%d : DINT;
  END_VAR
END_CONFIGURATION
"""
KEYS = 'own_watchdog = "5s"\nsafe = [2]'


def test():
    drives = Drives(5020, seconds=1 if CONTROL else 1000)
    with Plant(PROGRAM % (8, 12, 8, 12), watchdog="2s") as plant:
        plant.tail = device(1, 5020, 0, KEYS) + device(2, 5020, 8, KEYS)
        plant.save()
        plant.up()
        need(wait(lambda: plant.read("Main.Power.Status") == "TRUE"), "the drive has no power")
        plant.read("%QW8")
        done = plant.deploy(PROGRAM % (0, 4, 0, 4))
        if not CONTROL and (drives.state[2] != 0x07 or "ended its quick stop" not in done.text):
            return False, "a quick stop, and word of it", f"{drives.state}, {done.text[-150:]}"
        drives.seconds = 0
        is_made = wait(lambda: plant.call("GET", "k/tags/%QW8")[0] != 200, 30)
        return is_made, "the change after the stop", "that" if is_made else "the old program"


main(test)
