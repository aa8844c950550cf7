"""One controller gives a table of 248 KB, which never changes, to 3 others at 20 ms, with link_gbit
= 0.1. The plant also has a controller at 2 ms. A deploy adds a link of one BOOL with a `substitute`
to each. No receiver may halt. The control deploys the same links from another sender.
"""

import json
import time

from bridged_plant import Plant, arguments, controller, give_up, link, now, verdict


vplc, control = arguments()
PROGRAM = (
    "PROGRAM P VAR Q AT %QW0 : INT; Recipes : ARRAY[1..62000] OF DINT := [62000(7)]; Ready : BOOL;"
    " END_VAR Q := 1; END_PROGRAM"
)
RECEIVERS = ["r%d" % n for n in range(3)]
body = "".join(
    controller(
        name, "20ms", n, 'watchdog = "1s"\nhosts = %s' % json.dumps(list(hosts)), (['"2/2"'],), "p"
    )
    for n, (name, hosts) in enumerate(
        [("s", "abc"), ("other", "abc"), *zip(RECEIVERS, ["bcd", "cdb", "dbc"] * 6)]
    )
)
body += controller("quick", "2ms", 9, 'watchdog = "1s"\nhosts = ["a", "b", "c"]', (['"2/2"'],), "p")
body += "".join(link("s.Recipes", name + ".Recipes") for name in RECEIVERS)
with Plant(
    vplc, body, {"p.st": PROGRAM}, hosts=4, host_keys=dict.fromkeys("abcd", "link_gbit = 0.1")
) as p:
    p.up()
    time.sleep(4)
    began = now()
    done = p.deploy(
        body
        + "".join(
            link("%s.Ready" % ("other" if control else "s"), name + ".Ready", "substitute = false")
            for name in RECEIVERS
        )
    )
    if done.returncode:
        give_up(done.stdout)
    time.sleep(3)
    halted = {
        r["controller"]
        for r in p.trace()
        if r["event"] != "applied"
        and int(r["time_ns"]) > began * 1e9
        and r["controller"] in RECEIVERS
    }
    verdict(
        halted,
        "no receiver to halt",
        "%d of %d with outputs gone safe" % (len(halted), len(RECEIVERS)),
    )
