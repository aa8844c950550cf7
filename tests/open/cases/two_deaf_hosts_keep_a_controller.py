"""The switch drops an adapter's inputs on their way to the primary and to its standby. The third
host would hear them. With --control the standby hears them too.
"""

import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, ip_of, verdict, wait


with Plant(controller(period="50ms") + adapter(0), "e") as p:
    p.up()
    p.runs(0) or give_up("the adapter does not run")
    state = wait(lambda: (each := p.state()).get("standbys") and each, 10) or give_up("no standby")
    deaf = [state["primary"]] + ([] if CONTROL else state["standbys"])
    p.drop(*('oifname "io-%s" ip saddr %s udp dport 2222' % (host, ip_of(0)) for host in deaf))
    time.sleep(1)
    serves = wait(lambda: p.primary() not in deaf + [None] and p.runs(0, 1), 30)
    verdict(not serves, "service from a host that hears", "%s on %s" % (p.alarms(), p.primary()))
