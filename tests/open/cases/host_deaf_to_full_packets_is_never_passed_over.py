"""The port of a controller's only standby drops packets of over 1,400 bytes that go to it. The
controller then runs degraded for good, though a third host is free and sound. When its primary dies
after that, it is lost.

--control has that port drop everything.
"""

import time

from disks_plant import CONTROL, Plant, controller, give_up, program, say, verdict, wait


SOURCE = program(
    "i : INT;",
    "Trend : ARRAY[0..999] OF DINT;",
    "FOR i := 0 TO 999 DO Trend[i] := Scans * 16843009; END_FOR;",
)

# With offload, the filter would see a run of datagrams as one packet.
BODY = controller(keys='standbys = 1\nhosts = ["a", "b", "c"]') + "[tuning]\noffload = false\n"

with Plant(BODY, SOURCE) as p:
    p.up()
    if not wait(lambda: (c := p.states()["k0"])["primary"] == "a" and c["standbys"] == ["b"], 8):
        give_up("the copies are not on a and b")
    p.cut([("a", "b"), ("c", "b")], "" if CONTROL else "meta length > 1400")
    seen = []
    for _ in range(12):
        time.sleep(1)
        seen.append(p.state())
    p.told("status")
    say("a write gives", p.write("a", "k0", "Setpoint", 1))
    p.kill("a")
    time.sleep(2)
    verdict(
        seen.count("degraded") > 6,
        "a standby on c within a second or two",
        "degraded in %d of 12 seconds, and after a's death %s"
        % (seen.count("degraded"), p.state()),
    )
