"""Of two hosts, the standby's disk is full. `vplc stop` stops the machine, and the primary's disk
has that at once. Yet the command waits 10 s, exits with 1, and does not say that the outputs are
safe. A start likewise runs the machine, and is answered as unknown after 10 s.

--control kills that host instead.
"""

import time

from disks_plant import CONTROL, Plant, give_up, now, program, verdict, wait


SOURCE = program(
    "i : INT;",
    "Trend : ARRAY[0..3999] OF DINT;",
    "FOR i := 0 TO 3999 DO Trend[i] := Scans * 16843009; END_FOR;",
)

with Plant(source=SOURCE, hosts=2, disks=True) as p:
    p.up()
    standby = p.states()["k0"]["standbys"][0]
    if CONTROL:
        p.kill(standby)
    else:
        p.fill_disk(standby)
        if not wait(lambda: "refuses" in str(p.alarms()[standby]), 10):
            give_up("the disk did not fill")
    time.sleep(4)
    got = []
    for command in ("stop", "start"):
        began = now()
        code = p.told(command, "k0").returncode
        got.append((command, code, round(now() - began, 1), p.state()))
    verdict(
        got[0][1] != 3 or got[1][1] != 0,
        "a stop that exits with 3, and a start with 0",
        "(command, exit status, seconds, state) %s" % got,
    )
