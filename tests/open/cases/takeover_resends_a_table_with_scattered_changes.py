"""A sender gives a table of 248 KB to 8 receivers at 20 ms, with link_gbit = 0.1. Each scan changes
16 words that are spread over it. The sender's host is killed, where no receiver has a copy. No
receiver may halt. In the control the 16 words lie side by side.
"""

import time

from bridged_plant import Plant, arguments, controller, link, now, verdict


vplc, control = arguments()
SENDER = """PROGRAM S VAR Q AT %%QW0 : INT; Table : ARRAY[0..61999] OF DINT := [62000(7)]; I : DINT; END_VAR
Q := 1; FOR I := 0 TO 15 DO Table[1900 + I * %d] := Table[1900 + I * %d] + 1; END_FOR; END_PROGRAM""" % (  # noqa: E501
    (1, 1) if control else (3875, 3875)
)
RECEIVER = (
    "PROGRAM R VAR Q AT %QW0 : INT; Table : ARRAY[0..61999] OF DINT; END_VAR Q := 1; END_PROGRAM"
)
RECEIVERS = ["r%d" % n for n in range(8)]
body = controller("s", "20ms", 9, 'watchdog = "1s"\nhosts = ["a", "b", "c", "d"]', (['"2/2"'],))
for n, name in enumerate(RECEIVERS):
    body += controller(
        name, "20ms", n, 'watchdog = "1s"\nhosts = ["d", "c", "b"]', (['"2/2"'],), "r"
    )
body += "".join(link("s.Table", name + ".Table") for name in RECEIVERS)
with Plant(
    vplc,
    body,
    {"s.st": SENDER, "r.st": RECEIVER},
    hosts=4,
    host_keys=dict.fromkeys("abcd", "link_gbit = 0.1"),
) as p:
    p.up()
    time.sleep(4)
    began = now()
    p.kill("a")
    time.sleep(4)
    halted = {
        r["controller"]
        for r in p.trace()
        if r["event"] != "applied" and int(r["time_ns"]) > began * 1e9
    }
    verdict(
        halted,
        "no receiver to halt",
        "%d of %d with outputs gone safe" % (len(halted), len(RECEIVERS)),
    )
