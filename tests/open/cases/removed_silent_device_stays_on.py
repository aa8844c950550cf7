"""A Modbus device with no watchdog is silent while a deploy removes it, and answers again 15 s
later.

Its outputs must then go safe. In the control it answers after 2 s.
"""

import time

from cabinet_plant import CONTROL, Plant, controller, give_up, modbus, verdict, wait


with Plant(
    controller() + modbus(0) + modbus(1), "mm", top='etcd = ["http://198.18.0.250:2379"]\n'
) as p:
    p.etcd()
    p.up()
    p.runs(1) or give_up("the device does not run")
    p.set(1, off=True)
    time.sleep(1)
    p.describe(controller() + modbus(0))
    done = p.cli("deploy")
    done.returncode in (0, 3) or give_up("no deploy: " + done.stdout)
    time.sleep(2 if CONTROL else 15)
    p.set(1, off=False)
    is_safe = wait(lambda: p.scan_at(1) == 0, 6)
    verdict(
        not is_safe,
        "safe outputs once it answers",
        "safe ones" if is_safe else "outputs that stay on, and the alarms %s" % p.alarms(),
    )
