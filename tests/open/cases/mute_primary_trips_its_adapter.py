"""The switch drops all that the primary sends to its adapter, and nothing that it is sent. That
happens three times. With --control it drops both.
"""

import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, now, wait
from stalls import Stalls


with Plant(controller(period="50ms", keys='watchdog = "500ms"') + adapter(0), "e") as p:
    p.up()
    p.runs(0) or give_up("the adapter does not run")
    stalls = Stalls(p, 0.05)
    began = now()
    for _ in range(3):
        time.sleep(1)
        primary = wait(p.primary, 10)
        p.drop(*('%sifname "io-%s"' % (way, primary) for way in ("io" if CONTROL else "i")))
        wait(lambda: p.primary() not in (primary, None), 10)
        time.sleep(0.5)
        p.drop()
        p.whole() or give_up("the line is not whole again")
    trips = len(p.log(0, began, "timed out"))
    # One may be a stall of a shared machine.
    stalls.verdict(trips >= 2, "no trip", "%d trips in 3 cuts" % trips)
