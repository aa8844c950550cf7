"""A running PROFINET station's frames come to wait 600 ms in a queue, while pings to it are
blocked. Its `watchdog` is 120 ms.

It must go out of service, as it does in the control, which lets pings through.
"""

import time

from cabinet_plant import CONTROL, Plant, age, controller, give_up, now, station, verdict


with Plant(controller() + station(0), "p") as p:
    p.up()
    p.runs(0) or give_up("the station does not run")
    p.drop(*[] if CONTROL else ["ip protocol icmp"])
    for step in range(300):
        p.set(0, delay=step * 0.002)
        time.sleep(0.02)
    time.sleep(2)
    began = now()
    time.sleep(3)
    old = [e for e in p.outputs(0, began) if e["scan"] and e["status"] & 1 and age(e) > 400]
    verdict(
        old,
        "no service on inputs of 600 ms",
        (
            "%d scans' outputs from valid inputs of %d ms or more" % (len(old), min(map(age, old)))
            if old
            else "no service"
        ),
    )
