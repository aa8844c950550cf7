"""An adapter with a `watchdog` of 300 ms gets no more outputs, but goes on sending its inputs.

The program must not run on for long. The control loses the packets both
ways.
"""

import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, ip_of, verdict


with Plant(controller() + adapter(0, 'watchdog = "300ms"', status=False), "e") as p:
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
