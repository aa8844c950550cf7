"""A Modbus device's exchange takes 300 ms, and its `watchdog` is 1 s. Its primary is drained up to
40 times, which must trip nothing. In the control the `watchdog` is 1.5 s.
"""

import random
import time

from bridged_plant import NET, Devices, Plant, arguments, controller, give_up, now, verdict, wait

VPLC, CONTROL = arguments()
PROGRAM = "PROGRAM Line VAR Motor AT %QW0 : UINT; END_VAR Motor := 1; END_PROGRAM\n"
READS = ", ".join('{ table = "input_registers", first = %d, count = 1 }' % n for n in range(3))
DEVICE = f"""[[controller.device]]
name = "drive"
watchdog = "{1500 if CONTROL else 1000}ms"
own_watchdog = "5s"
[controller.device.modbus]
address = "{NET}50:5020"
read = [{READS}]
write = {{ table = "holding_registers", first = 0, count = 1 }}
watchdog_register = 100
setup = {{ register = 101, value = 5000 }}
"""
BODY = controller("line", "50ms", 0, segments=()) + DEVICE

with Plant(VPLC, BODY, {"line.st": PROGRAM}, etcd=False, record=False, life=700) as p:
    devices, phases = Devices(p), random.Random(1)
    devices.delay = 0.06
    p.up(field=False)
    for turn in range(1, 41):
        wait(lambda: p.all_are("protected") and devices.outputs() == (1,), 20) or give_up("no run")
        time.sleep(1 + phases.uniform(0, 0.3))
        began, primary = now(), p.states()["line"]["primary"]
        p.cli("drain", primary).returncode and give_up("no drain")
        time.sleep(2)
        if tripped := any(write[0] > began and write[3] == (0,) for write in devices.writes):
            break
        p.cli("drain", primary, "--undo")
        time.sleep(2)
    verdict(tripped, "no trip", "safe values in drain %d" % turn if tripped else "none")
