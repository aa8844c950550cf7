"""A controller has `hold_inputs`. Its primary and first standby are cut from the third host and the
couplers, and the third takes over.

The deposed primary must not call the controller `protected`. The control cuts off only the primary.
"""

import time

from bridged_plant import Plant, arguments, controller, give_up, verdict, wait


vplc, control = arguments()
PROGRAM = "PROGRAM P VAR Q AT %QD0 : DINT; END_VAR Q := Q + 1; END_PROGRAM"
COUPLERS = ["{ inputs = 2, outputs = 4, hold_inputs = true }"]
with Plant(
    vplc,
    controller("line", "50ms", 0, "standbys = 2", (COUPLERS,)),
    {"line.st": PROGRAM},
    etcd=False,
) as p:
    p.up()
    state = wait(lambda: len((c := p.states()["line"])["standbys"]) == 2 and c, 25) or give_up(
        "the controller has not two standbys"
    )
    time.sleep(1)
    primary, (first, third) = state["primary"], state["standbys"]
    side = [primary] if control else [primary, first]
    p.cut(
        [
            pair
            for h in side
            for pair in p.both(h, [x for x in [*p.hosts, "field"] if x not in side])
        ]
    )

    def told_by(host):
        return (p.call(host, "GET", "/v1/status")[1].get("controllers") or [{}])[0]

    wait(lambda: told_by(third).get("primary") not in (None, *side), 10) or give_up(
        "the other side did not take over"
    )
    time.sleep(3)
    told = told_by(primary)
    verdict(
        told.get("state") == "protected",
        "a deposed primary that claims no protection",
        "the state %s" % told.get("state"),
    )
