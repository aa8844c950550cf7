"""A controller with a Modbus device goes from 4 s to 50 ms by a deploy. Later the plant is shut
down in order and started, twice. The device must be driven within about a second each time. The
control has 50 ms from the beginning.
"""

import time

from bridged_plant import Devices, Plant, arguments, controller, give_up, modbus, now, verdict, wait


vplc, control = arguments()
PROGRAM = "PROGRAM P VAR Q AT %QW0 : INT; END_VAR Q := 1; END_PROGRAM"


def body(period):
    return controller(
        "line", period, 0, "", ()
    ) + '[[controller.device]]\nname = "d"\n%s\n' % modbus(writes=1)


with Plant(vplc, body("50ms" if control else "4s"), {"line.st": PROGRAM}, record=False) as p:
    device, delays = Devices(p), []
    p.up(field=False)
    if not wait(lambda: device.outputs() == (1,), 30) or p.deploy(body("50ms")).returncode:
        give_up("the device is not driven, or the deploy failed")
    for _ in range(2):
        time.sleep(10)
        if p.cli("shutdown").returncode or device.outputs() != (0,):
            give_up("the shutdown failed")
        for h in p.hosts:
            p.procs.pop(h).wait(20)
        began = now()
        p.start(*p.hosts)
        wait(lambda: device.outputs() == (1,), 20, 0.01)
        delays.append(round(now() - began, 1))
    verdict(
        delays[-1] > 4, "outputs within about a second of each start", "them after %s s" % delays
    )
