"""A station answers ten pings a second, which is plenty for the hosts' tests of the way. The
primary must leave them those. With --control it answers all.
"""

import time

from cabinet_plant import CONTROL, Plant, controller, give_up, ip_of, station
from stalls import Stalls

SECONDS, RATE = 10, 10


def pings(host):
    rows = p.machines[host].run("cat", "/proc/net/snmp").splitlines()
    names, values = (row.split() for row in rows if row.startswith("Icmp:"))
    return int(values[names.index("OutEchos")])


with Plant(controller(period="50ms") + station(0), "p") as p:
    p.up()
    p.runs(0) or give_up("the station does not run")
    stalls = Stalls(p, 0.05)
    if not CONTROL:
        p.drop("ip daddr %s icmp type echo-request limit rate over %d/second" % (ip_of(0), RATE))
    # The primary finds the limit, and tries once more.
    time.sleep(6)
    before = {host: pings(host) for host in p.hosts}
    time.sleep(SECONDS)
    sent = max(pings(host) - before[host] for host in p.hosts)
    is_whole = p.whole()
    stalls.verdict(
        not is_whole or (sent > RATE * SECONDS and not CONTROL),
        "protection, and no more pings than the station answers",
        "%d pings in %d s, and %sprotection" % (sent, SECONDS, "" if is_whole else "no "),
    )
