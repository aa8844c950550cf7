"""One of four Modbus devices is switched off. The primary's host, of four, is drained and put back.
The controller has one standby, and must stay protected.
With --control all devices are on.
"""

import time

from cabinet_plant import CONTROL, Plant, controller, give_up, ip_of, modbus
from stalls import Stalls


devices = "".join(modbus(k, 'own_watchdog = "5s"') for k in range(4))
line = controller(period="50ms") + "standbys = 1\n"
with Plant(line + devices, "mmmm", hosts="abcd") as p:
    p.up()
    if not CONTROL:
        p.set(0, off=True)
        p.machines["cab"].ip("address del %s/24 dev io" % ip_of(0))
    time.sleep(4)
    stalls = Stalls(p, 0.05)
    before = {host: len(p.text(host)) for host in p.hosts}
    for turn in range(2):
        host = p.primary()
        p.cli("drain", host).returncode == 0 or give_up("the drain failed")
        time.sleep(1)
        p.cli("drain", host, "--undo")
        time.sleep(5)
    lines = [line for host in p.hosts for line in p.text(host)[before[host]:].splitlines()]
    spells = sum("role=owner" in line and "state=degraded" in line for line in lines)
    print("\n".join(line for line in p.cli("events").stdout.splitlines()[-14:] if "degrad" in line))
    stalls.verdict(spells >= 2, "protected throughout", "degraded %d times" % spells)
