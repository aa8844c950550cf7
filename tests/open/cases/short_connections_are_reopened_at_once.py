"""An adapter loses each connection soon after it is opened. The pause before the next must grow to
1.6 s, since a host that is short of CPU would otherwise spend it on connections.
"""

import time

from cabinet_plant import Plant, adapter, controller, give_up, now, verdict, wait


with Plant(controller(keys='standbys = 0\nhosts = ["a"]') + adapter(0), "e") as p:
    p.up()
    pauses = [0]
    # A stall can make a connection a long one, after which the pauses begin anew.
    while len(pauses) < 25 and min(pauses[-2:]) < 1.6:
        ended = now()
        p.set(0, do="reboot")
        opened = wait(lambda: p.log(0, ended, "opened"), 10, 0.01) or give_up("no connection")
        pauses.append(opened[0]["t"] - ended)
        time.sleep(0.1)
    verdict(
        min(pauses[-2:]) < 1.6 or not p.runs(0),
        "two pauses of 1.6 s in a row, and then service",
        " ".join("%.2f" % each for each in pauses[1:]),
    )
