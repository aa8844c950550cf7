"""A Modbus device with no watchdog is silent while a deploy removes it. `vplc stop` must not say
that the outputs are safe. It must say so once the device has answered.
"""

import time

from cabinet_plant import Plant, controller, give_up, modbus, verdict, wait

with Plant(
    controller() + modbus(0) + modbus(1), "mm", top='etcd = ["http://198.18.0.250:2379"]\n'
) as p:
    p.etcd()
    p.up()
    p.runs(1) or give_up("the device does not run")
    p.set(1, off=True)
    time.sleep(1)
    p.describe(controller() + modbus(0))
    p.cli("deploy").returncode in (0, 3) or give_up("no deploy")
    said = p.cli("stop", "line").stdout
    p.scan_at(1) != 0 or give_up("the device is not on")
    p.set(1, off=False)
    ends = wait(lambda: "are at their safe values" in p.cli("stop", "line").stdout, 20)
    verdict(
        "MAY STILL BE ON" not in said or not ends or p.scan_at(1) != 0,
        "a warning that ends once the device is safe",
        "%s It %s." % (said.strip(), "ends" if ends else "stays"),
    )
