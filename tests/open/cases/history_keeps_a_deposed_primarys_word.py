"""A primary and one standby are cut off for 5 s, and the other standby takes over and runs the
line.

Fifteen seconds after the cut, the history's last word must not be that the couplers are silent, or
that the line waits. In the control, the primary is cut off alone.
"""

import time

from narrow_plant import CONTROL, Plant, give_up, now, verdict, wait


with Plant(3).add("200ms", hosts=["h1", "h2", "h3"]) as p:
    p.up()
    # As after maintenance: h1 is a standby again, and has yet to get its controller back.
    if p.cli("drain", "h1").returncode or p.cli("drain", "h1", "--undo").returncode:
        give_up("the drain failed")

    def seen():
        return p.states()["c1"]

    if not wait(lambda: "h1" in seen()["standbys"], 10, 0.05) or seen()["primary"] != "h2":
        give_up("h1 did not become a standby of h2")
    time.sleep(0.5)
    began = now()
    p.rules(p.cut(["h2"], ["h1", "h3", "f1"]) if CONTROL else p.cut(["h2", "h3"], ["h1", "f1"]))
    time.sleep(5)
    p.rules()
    time.sleep(15)
    end, events = seen(), [e for e in p.events() if e.get("controller") == "c1"]
    trips = p.trips(began, now())
if end["state"] != "protected" or end.get("silent_couplers"):
    give_up("the line does not run: %s" % end)
print([(e["host"], e["event"]) for e in events])


def last(*kinds):
    return ([None] + [e["event"] for e in events if e["event"] in kinds])[-1]


stale = [
    k
    for k in (last("couplers_silent", "couplers_back"), last("waiting", "running"))
    if k in ("couplers_silent", "waiting")
]
verdict(
    bool(stale),
    "no open trouble in the history of a line that is protected on %s" % end["primary"],
    "%s; trips told %d, real %d"
    % (stale or "none", sum(e["event"] == "trip" for e in events), len(trips)),
)
