"""The port of a primary's host drops the packets of over 1,280 bytes that it sends: records, and
frames for a segment with 1,280 bytes of outputs. The primary wins the claim against its two sound
standbys, and keeps the controller, whose couplers then stay safe.

--control has that port drop all that the host sends.
"""

import time

from disks_plant import CONTROL, Plant, controller, give_up, now, program, verdict, wait


SOURCE = program(
    "i : INT; Q AT %QD4 : ARRAY[0..319] OF DINT;",
    "Trend : ARRAY[0..999] OF DINT;",
    (
        "FOR i := 0 TO 999 DO Trend[i] := Scans * 16843009; END_FOR;"
        "FOR i := 0 TO 319 DO Q[i] := Trend[i]; END_FOR;"
    ),
)
NAMES = ["k%d" % n for n in range(6)]
BODY = "".join(
    controller(k, 'standbys = 2\nhosts = ["a", "b", "c"]', "40ms", None, (['"4/160"'] * 8,))
    for k in NAMES
)
# Or the filter would see a run of datagrams as one packet.
BODY += "[tuning]\noffload = false\n"

with Plant(BODY, SOURCE, record=True) as p:
    p.up()
    if not wait(
        lambda: all(c["primary"] == "a" and len(c["standbys"]) == 2 for c in p.states().values()), 8
    ):
        give_up("the primaries are not on a")
    time.sleep(1)
    p.cut([("a", x) for x in ("b", "c", "field")], "" if CONTROL else "meta length > 1280")
    time.sleep(12)
    p.told("status")
    late = (now() - 9) * 1e9
    driven = {
        r["controller"] for r in p.trace() if r["event"] == "applied" and int(r["time_ns"]) > late
    }
    stopped = [k for k in NAMES if k not in driven]
    verdict(stopped, "that b or c drives each line", "no outputs in the last 9 s for %s" % stopped)
