"""Only the primary's outputs to an adapter are dropped. It may trip once, but not again when the
controller returns to that host. The control drops all of that host's packets to it.
"""

import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, ip_of, now, verdict

ADAPTERS = "".join(adapter(k, 'watchdog = "300ms"', status=False) for k in range(3))

with Plant(controller(period="50ms") + ADAPTERS, "eee", hosts="abcd") as p:
    p.up()
    p.runs(0) or give_up("the adapter does not run")
    time.sleep(3)
    host, began = p.primary(), now()
    p.drop('iifname "io-%s" ip daddr %s %s' % (host, ip_of(0), "" if CONTROL else "udp dport 2222"))
    time.sleep(18)
    trips = sum(each["scan"] == 0 for each in p.outputs(0, began))
    verdict(trips > 1, "one trip at most", "%d trips" % trips)
