"""One host loses half of its packets to and from the couplers, and none to the other hosts. It is
the usual primary of four controllers.

It must lose them, and get none back in the next 300 periods. So 30 s allow each at most two moves.
In the control it loses all such packets.
"""

import collections
import time

from narrow_plant import CONTROL, Plant, now, verdict


with Plant(3, "[tuning]\nmulticast = false").add("100ms", 4, hosts=["h1", "h2", "h3"]) as p:
    p.up()
    time.sleep(2)
    began, host, field = now(), p.ip("h1"), p.ip("f1")
    p.rules(
        p.cut(["h1"], ["f1"])
        if CONTROL
        else "\n".join(
            p.loss(50, "ip saddr %s ip daddr %s" % pair) for pair in [(host, field), (field, host)]
        )
    )
    time.sleep(30)
    owners, trips = collections.defaultdict(list), 0
    for row in p.trace():
        if row["event"] != "applied":
            trips += row["at"] > began
        elif row["at"] > began and owners[row["controller"]][-1:] != [row["host"]]:
            owners[row["controller"]].append(row["host"])
returns = sum(hosts[1:].count("h1") for hosts in owners.values())
verdict(
    returns > 4,
    "at most 4 returns to the lossy host in 300 periods",
    "%d returns, %d moves in all, and %d trips"
    % (returns, sum(len(hosts) - 1 for hosts in owners.values()), trips),
)
