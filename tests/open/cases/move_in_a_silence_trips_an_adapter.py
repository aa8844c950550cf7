"""After a takeover, an adapter with a `watchdog` of 1 s is cut off for 0.7 s. Soon afterwards, all
that it sends is lost for 0.7 s. Neither is long enough to trip it. The control has only the second.
"""

import signal
import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, ip_of, now, verdict


def lose(*directions):
    p.drop(*("ip %s %s" % (each, ip_of(0)) for each in directions))
    time.sleep(0.7)
    p.drop()


with Plant(controller() + adapter(0, 'watchdog = "1s"'), "e") as p:
    p.up()
    p.runs(0) or give_up("the adapter does not run")
    trips = []
    for _ in range(3):
        time.sleep(1)
        p.whole() or give_up("the plant is not whole")
        primary = p.primary()
        p.signal(primary, signal.SIGSTOP)
        time.sleep(0.3)
        p.signal(primary, signal.SIGCONT)
        time.sleep(0.4)
        p.whole() or give_up("the plant is not whole")
        if not CONTROL:
            lose("saddr", "daddr")
            time.sleep(0.4)
        began = now()
        lose("saddr")
        trips = [e["t"] - began for e in p.outputs(0, began) if e["scan"] == 0]
        # A later one may be right, on a machine that has stalled.
        trips = [after for after in trips if after < 0.8]
        if trips:
            break
    verdict(trips, "no trip", "a trip after %.2f s" % trips[0] if trips else "none")
