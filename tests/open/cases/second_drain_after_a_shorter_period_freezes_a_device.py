"""A deploy shortens the period of a controller with a Modbus device from 3 s to 50 ms. Its primary
is drained two seconds later, and the next one after two more.

The program switches an output every 200 ms, and the device must follow. The control waits 8 s
before the first drain.
"""

import time

from bridged_plant import Devices, Plant, arguments, controller, give_up, modbus, now, verdict, wait


vplc, control = arguments()
PROGRAM = """PROGRAM P VAR Q AT %QW0 : INT; Status AT %IB10 : BYTE; N : DINT; Told : BOOL; END_VAR
N := N + 1; Q := 1 + DINT_TO_INT(N / 4 MOD 2); Told := Told OR (N > 20 AND Status <> 1); END_PROGRAM"""  # noqa: E501


def body(period):
    return controller(
        "line", period, 0, "", ()
    ) + '[[controller.device]]\nname = "d"\nstatus_at = "%%IB10"\n%s\n' % modbus(writes=1)


with Plant(vplc, body("3s"), {"line.st": PROGRAM}, hosts=4, record=False) as p:
    device = Devices(p)
    p.up(field=False)
    if not wait(lambda: device.outputs() in ((1,), (2,)), 25) or p.deploy(body("50ms")).returncode:
        give_up("the device is not driven, or the deploy failed")
    time.sleep(8 if control else 2)
    p.cli("drain", p.states()["line"]["primary"])
    time.sleep(2)
    primary, began = p.states()["line"]["primary"], now()
    p.cli("drain", primary)
    time.sleep(2)
    state = p.states()["line"]
    time.sleep(6)
    writes = [w for w in device.writes if w[0] > began - 1]
    changes = [b[0] for a, b in zip(writes, writes[1:]) if a[3] != b[3]]
    held = max(b - a for a, b in zip(changes, changes[1:] + [now()]))
    verdict(
        held > 1,
        "a change at the device every 200 ms, or 3 periods later",
        "one value held for %.1f s, with the state %s and the program told: %s"
        % (held, state["state"], p.read(state["primary"], "line", "Told")),
    )
