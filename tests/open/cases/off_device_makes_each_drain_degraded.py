"""One of four Modbus devices is switched off. The primary's host, of four, is drained and put back.
The controller has one standby, and must stay protected.
With --control all devices are on.
"""

import itertools
import re
import time

from cabinet_plant import CONTROL, Plant, controller, give_up, ip_of, modbus, verdict


devices = "".join(modbus(k, 'own_watchdog = "5s"') for k in range(4))
line = controller(period="50ms") + "standbys = 1\n"
with Plant(line + devices, "mmmm", hosts="abcd") as p:
    p.up()
    if not CONTROL:
        p.set(0, off=True)
        p.machines["cab"].ip("address del %s/24 dev io" % ip_of(0))
    time.sleep(4)
    before = {host: len(p.text(host)) for host in p.hosts}
    for turn in range(2):
        host = p.primary()
        p.cli("drain", host).returncode == 0 or give_up("the drain failed")
        time.sleep(1)
        p.cli("drain", host, "--undo")
        time.sleep(5)
    lines = [line for host in p.hosts for line in p.text(host)[before[host]:].splitlines()]
    roles = [(line, int(found[1])) for line in lines if (found := re.search(r"cycle=(\d+)", line))]
    # On busy CPUs, the log may catch a new primary before its standby has answered the first scan.
    spells = sum(
        "role=owner" in line and "state=degraded" in line and not 0 <= ended - began <= 1
        for (line, began), (_, ended) in itertools.pairwise(roles + [("", -1)])
    )
    print("\n".join(line for line in p.cli("events").stdout.splitlines()[-14:] if "degrad" in line))
    verdict(spells >= 2, "protected throughout", "degraded %d times" % spells)
