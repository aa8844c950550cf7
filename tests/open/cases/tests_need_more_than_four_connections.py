"""Two Modbus devices take four connections at once, as the manual demands, and refuse any more.
They are 12 ms of round trip away, so an exchange takes half of the period. There is no fault. With
--control they take twelve.
"""

import far_cable
import os
import time

from cabinet_plant import CONTROL, Plant, controller, ip_of, modbus, now
from stalls import Stalls


HOSTS, MS = os.environ.get("HOSTS", "abcd"), float(os.environ.get("MS", 6))
devices = "".join(modbus(k, 'own_watchdog = "5s"') for k in range(2))
with Plant(controller(period="50ms") + devices, "mm", hosts=HOSTS) as p:
    far_cable.delay(p, MS)
    rules = "".join(
        "ip daddr %s tcp flags syn ct count over %d counter reject with tcp reset\n"
        % (ip_of(k), 12 if CONTROL else 4)
        for k in range(2)
    )
    p.machines["cab"].run(
        "nft",
        "-f",
        "-",
        text="table ip t {\nchain i {\ntype filter hook input priority 0\n%s}\n}\n" % rules,
    )
    p.up()
    time.sleep(2)
    stalls = Stalls(p, 0.05)
    began, before, alarms = now(), {host: len(p.text(host)) for host in p.hosts}, set()
    while now() < began + 22:
        alarms.update(p.alarms())
        time.sleep(0.5)
    lines = [line for host in p.hosts for line in p.text(host)[before[host]:].splitlines()]
    changes = [line for line in lines if "role=owner" in line]
    trips = sum(not e["scan"] for e in p.log(since=began, what="out"))
    counters = p.machines["cab"].run("nft", "list", "table", "ip", "t").split("packets ")[1:]
    refused = sum(int(each.split()[0]) for each in counters)
    print("\n".join(sorted(changes)[:12]), sorted(alarms))
    stalls.verdict(
        len(changes) >= 2 or trips or alarms,
        "nothing",
        "%d refused connections, %d changes of role, of which %d to degraded, and %d trips"
        % (refused, len(changes), sum("degraded" in line for line in changes), trips),
    )
