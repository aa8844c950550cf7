"""Two hosts and on_standby_loss = "stop". The standby is cut from the couplers, so it counts as no
standby. The line must not run on while the status says that it has none. The control kills the
standby's host instead.
"""

import time

from bridged_plant import Plant, arguments, controller, now, verdict


vplc, control = arguments()
PROGRAM = "PROGRAM P VAR Q AT %QD0 : DINT; END_VAR Q := Q + 1; END_PROGRAM"
with Plant(
    vplc,
    controller("line", "50ms", 0, 'on_standby_loss = "stop"', (['"2/4"'],)),
    {"line.st": PROGRAM},
    hosts=2,
) as p:
    p.up()
    time.sleep(1.5)
    standby, began = p.states()["line"]["standby"], now()
    p.kill(standby) if control else p.cut(p.both(standby, ["field"]))
    time.sleep(5)
    state = p.states()["line"]
    rows = [
        r for r in p.trace() if r["event"] == "applied" and int(r["time_ns"]) > (began + 3) * 1e9
    ]
    verdict(
        rows and not state["standbys"],
        "no outputs while it has no standby",
        "%d outputs, %d of them flagged, with the state %s and the standbys %s"
        % (len(rows), sum(r["degraded"] != "0" for r in rows), state["state"], state["standbys"]),
    )
