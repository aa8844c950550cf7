"""The port of a link's receiving primary drops the packets of over 1,400 bytes that go to it. The
receiver then waits with safe outputs for good, though both its standbys' hosts hear the sender.

--control has that port drop everything.
"""

import time

from disks_plant import CONTROL, Plant, controller, give_up, program, verdict, wait


SOURCE = program(
    "i : DINT; Rx : ARRAY[0..999] OF DINT;",
    "Tab : ARRAY[0..999] OF DINT; Go : BOOL;",
    "IF Go THEN FOR i := 0 TO 999 DO Tab[i] := Scans * 16843009; END_FOR; END_IF;",
)
BODY = (
    controller("k0", 'standbys = 1\nhosts = ["a", "b", "d"]')
    + controller("k1", 'standbys = 2\nhosts = ["c", "d", "b"]')
    + '[[link]]\nfrom = "k0.Tab"\nto = "k1.Rx"\n'
    # Or the filter would see a run of datagrams as one packet.
    + "[tuning]\noffload = false\n"
)

with Plant(BODY, SOURCE, 4) as p:
    p.up()
    if not wait(lambda: [c["primary"] for c in p.states().values()] == ["a", "c"], 8):
        give_up("the primaries are not on a and c")
    p.write("a", "k0", "Go", "TRUE")
    time.sleep(1)
    p.cut([(x, "c") for x in ("a", "b", "d", "field")], "" if CONTROL else "meta length > 1400")
    seen = []
    for _ in range(12):
        time.sleep(1)
        seen.append(p.state("k1"))
    p.told("status")
    verdict(
        seen.count("stopped") > 6,
        "that k1 moves to b or d, and runs",
        "it stopped in %d of 12 seconds" % seen.count("stopped"),
    )
