"""Two hosts, on_standby_loss = "stop" and a watchdog of 1 s. The standby's host stalls for 400 ms.
The coupler keeps its outputs, so the history must tell of no trip. The control has on_standby_loss
= "continue".
"""

import time

from bridged_plant import Plant, arguments, controller, verdict


vplc, control = arguments()
PROGRAM = "PROGRAM P VAR Q AT %QB0 : BYTE; END_VAR Q := 1; END_PROGRAM"
body = controller(
    "line",
    "20ms",
    0,
    'on_standby_loss = "%s"\nwatchdog = "1s"' % ("continue" if control else "stop"),
    (['"1/1"'],),
)
with Plant(vplc, body, {"line.st": PROGRAM}, hosts=2) as p:
    p.up()
    time.sleep(1.5)
    state = p.states()["line"]
    p.freeze(state["standby"])
    time.sleep(0.4)
    p.thaw(state["standby"])
    time.sleep(3)
    told = [e["message"] for e in p.events(state["primary"]) if e["event"] == "trip"]
    falls = sum(r["event"] != "applied" for r in p.trace())
    verdict(
        told and not falls,
        "as many trips in the history as the coupler made",
        "%d at the coupler, and %s in the history" % (falls, told),
    )
