"""A gateway waits longer for a dead unit than the others' `watchdog`, so each try trips them. A
deploy removes that unit, and the trips must end. In the control the unit is alive.
"""

import time

from modbus_mocks import Gateway, device
from programs_plant import CONTROL, Plant, main, need, wait


TEXT = "PROGRAM Main VAR Out AT %QW0 : ARRAY[0..7] OF UINT; END_VAR Out[0] := 1; Out[4] := 1;\n"
KEYS = 'hold_inputs = true\nown_watchdog = "none"'


def test():
    gateway = Gateway(5020, patience=0.5)
    with Plant(TEXT + "END_PROGRAM\n") as plant:
        plant.tail = device(1, 5020, 0, KEYS) + device(2, 5020, 8, KEYS)
        plant.save()
        plant.up()
        need(wait(lambda: gateway.inputs(2)[0]), "the unit does not run")
        if not CONTROL:
            gateway.dead.add(2)
        plant.tail = device(1, 5020, 0, KEYS)
        plant.save()
        plant.must("deploy")
        is_left = wait(lambda: time.monotonic() > gateway.asked_at[2] + 5, 30)
        return is_left, "an end of the tries", "that" if is_left else "tries and trips for 30 s"


main(test)
