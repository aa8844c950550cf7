"""The answer to a station's alarm is lost, any other receipt for it is not, and the primary dies
before it repeats the answer.

A module is then exchanged. With --control no frame is lost.
"""

import time

from cabinet_plant import CONTROL, Plant, controller, give_up, now, station, verdict, wait


with Plant(controller(period="100ms") + station(0), "p") as p:
    p.up()
    p.runs(0) or give_up("the station does not run")
    primary = p.primary()
    if not CONTROL:
        p.drop('iifname "io-%s" @nh,0,16 0xfe01 @nh,48,8 0x11' % primary)
    p.set(0, do="alarm")
    wait(lambda: p.log(0, what="alarm"), 5, 0.005) or give_up("no alarm")
    time.sleep(0.02)
    p.kill(primary)
    CONTROL or not p.log(0, what="answer") or give_up("the answer was not lost")
    p.start(primary)
    p.whole() and p.runs(0) or give_up("no takeover")
    p.drop()
    time.sleep(5)
    began = now()
    p.set(0, do="pull")
    time.sleep(2)
    p.set(0, do="plug")
    runs = p.runs(0, 30)
    verdict(
        not runs,
        "a station that returns once its module is back",
        "%s, %d alarms since the pull, and %s"
        % ("outputs" if runs else "no outputs in 30 s", len(p.log(0, began, "alarm")), p.alarms()),
    )
