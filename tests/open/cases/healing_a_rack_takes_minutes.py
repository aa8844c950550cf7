"""Twelve hosts with 400 controllers at 400 ms lose a rack, and `heal_after` is 3 s.

The seats should have gone to other hosts 45 s later, as they have in the control, which has 40
controllers. No document states a time.
"""

import datetime
import statistics
import time

from narrow_plant import CONTROL, Plant, now, verdict


controllers = 40 if CONTROL else 400
with Plant(12, 'heal_after = "3s"\n[tuning]\nmulticast = false', record=False).add(
    "400ms", controllers
) as p:
    p.up()
    time.sleep(10)
    p.kill(*[h for h in p.hosts if p.rack[h] == "r1"])
    began, before, left = now(), p.offered(), []
    while now() < began + 45 and len(left) < 2 * controllers:
        time.sleep(3)
        healed = [e for e in p.events() if e["event"] == "healed"]
        left = [e for e in healed if "left" in e["message"]]
    took, opens = now() - began, (p.offered() - before)["opens"]
    lacking = sum(bool(c.get("seats_changing")) for c in p.states().values())


def at(e):
    return datetime.datetime.fromisoformat(e["time"].replace("Z", "+00:00")).timestamp()


firsts = [
    [at(e) for e in healed if e["controller"] == name] for name in {e["controller"] for e in left}
]
print(
    "median from a controller's first event to its last: %.1f s; %d connections opened a second; %d"
    " in transit at the end"
    % (statistics.median(t[-1] - t[0] for t in firsts) if firsts else 0, opens / took, lacking)
)
verdict(
    len(healed) < 0.9 * 4 * controllers,
    "all seats moved in 45 s",
    "%d of %d in %.0f s" % (len(healed) / 2, 2 * controllers, took),
)
