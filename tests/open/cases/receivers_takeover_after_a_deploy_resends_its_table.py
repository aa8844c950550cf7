"""A sender gives a table of 248 KB, which never changes, to 8 receivers at 20 ms, with link_gbit =
0.1. A deploy edits a constant in the receivers' program. Later their primaries' host is killed. No
receiver may halt. The control has no such deploy.
"""

import time

from bridged_plant import Plant, arguments, controller, give_up, link, now, verdict


vplc, control = arguments()
SENDER = (
    "PROGRAM S VAR Q AT %QW0 : INT; Table : ARRAY[0..61999] OF DINT := [62000(7)]; END_VAR Q := 1;"
    " END_PROGRAM"
)
RECEIVER = (
    "PROGRAM R VAR Q AT %%QW0 : INT; Table : ARRAY[0..61999] OF DINT; END_VAR Q := %d; END_PROGRAM"
)
RECEIVERS = ["r%d" % n for n in range(8)]
body = controller("s", "20ms", 9, 'watchdog = "1s"\nhosts = ["a", "b", "c"]', (['"2/2"'],))
for n, name in enumerate(RECEIVERS):
    body += controller(
        name, "20ms", n, 'watchdog = "1s"\nhosts = ["d", "c", "b"]', (['"2/2"'],), "r"
    )
body += "".join(link("s.Table", name + ".Table") for name in RECEIVERS)
with Plant(
    vplc,
    body,
    {"s.st": SENDER, "r.st": RECEIVER % 1},
    hosts=4,
    host_keys=dict.fromkeys("abcd", "link_gbit = 0.1"),
) as p:
    p.up()
    time.sleep(2)
    if not control:
        p.put("r.st", RECEIVER % 2)
        if (done := p.deploy()).returncode:
            give_up(done.stdout)
    time.sleep(4)
    if not p.all_are("protected"):
        give_up("the plant is not protected")
    began = now()
    p.kill("d")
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
