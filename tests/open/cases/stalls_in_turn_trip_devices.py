"""The primary's device thread stands still for 0.3 s, and the controller moves. Half a second later
the new primary's does.

The status says `protected` in between, and a third host is idle. The control waits 10 s between the
two.
"""

import time

from cabinet_plant import (
    CONTROL,
    Plant,
    adapter,
    controller,
    give_up,
    spare_cpu,
    starve,
    station,
    verdict,
)


cpu = spare_cpu()
with Plant(controller() + station(0) + adapter(1), "pe") as p:
    p.up()
    time.sleep(4)
    first = starve([p.thread(p.primary(), "device-0")], cpu, 0.3) or give_up(
        "no real-time priority"
    )
    time.sleep(10 if CONTROL else 0.4)
    state = p.state()
    all(e["scan"] for e in p.outputs(None, first)) and state["state"] == "protected" or give_up(
        "the first stall did harm"
    )
    second = starve([p.thread(state["primary"], "device-0")], cpu, 0.3)
    time.sleep(1)
    tripped = {e["k"] for e in p.outputs(None, second) if not e["scan"]}
    verdict(tripped, "a move, and no trip", "%d of 2 devices tripped" % len(tripped))
