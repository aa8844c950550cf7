"""One packet is lost: the first of the connection that a status opens to one host.

All hosts and controllers are sound, so the status must not call that host down, nor its controllers
degraded. This is tried three times with `vplc status`, and three times with another host's
/v1/status. In the control nothing is lost.
"""

import collections
import time

from narrow_plant import CONTROL, Plant, give_up, verdict


with Plant(3, record=False).add("100ms", 6) as p:
    p.up()
    time.sleep(2)
    wrong = []
    for asker, ask in [
        ("desk", p.status),
        ("h2", lambda: p.call("h2", "GET", "/v1/status")[1]),
    ] * 3:
        rule = "ip saddr %s ip daddr %s tcp flags == syn numgen inc mod 100000 == 0 drop" % (
            p.ip(asker),
            p.ip("h1"),
        )
        p.rules(*[] if CONTROL else [rule], desk=[] if CONTROL else [rule])
        status = ask()
        p.rules()
        down = [h["name"] for h in status["hosts"] if not h["up"]]
        states = collections.Counter(c["state"] for c in status["controllers"])
        print("asked at", asker, "down:", down, dict(states))
        if down or states["degraded"]:
            wrong.append("%s down and %d degraded" % (",".join(down), states["degraded"]))
        time.sleep(1)
    if any(e["event"] in ("degraded", "takeover", "host_down") for e in p.events()):
        give_up("the plant had real trouble")
verdict(
    len(wrong) >= 3,
    "all hosts up and all controllers protected",
    "%d of 6 answers wrong %s" % (len(wrong), wrong[:1]),
)
