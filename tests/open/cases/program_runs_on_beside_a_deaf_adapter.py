"""An adapter with a `watchdog` of 1 s gets no more outputs, but goes on sending its inputs.

The program must not run on for longer than that `watchdog`. The control loses the packets both
ways.
"""

import os
import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, ip_of, verdict


# The adapter's own timeout takes 64 of the 75 scans. With all on one CPU, no stall of a CPU can
# hold up the adapter while the program goes on counting.
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
with Plant(controller() + adapter(0, 'watchdog = "1s"', status=False), "e") as p:
    p.up()
    p.runs(0) or give_up("the adapter does not run")
    # So nothing shows whether a new connection's outputs arrive.
    p.set(0, stuck=True)
    p.drop(
        "ip daddr %s udp dport 2222" % ip_of(0),
        *["ip saddr %s udp dport 2222" % ip_of(0)] * CONTROL
    )
    time.sleep(0.3)
    last = p.scan_at(0)
    time.sleep(6)
    ran = int(p.read("Scans")[0]) - last
    verdict(
        ran > 75,
        "a program that waits within 1.5 s, or 75 scans",
        "%d scans whose outputs never came" % ran,
    )
