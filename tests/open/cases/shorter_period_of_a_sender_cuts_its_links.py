"""A deploy gives a link's sender a shorter period, for the first time since the plant started.
There is no fault. Its receivers must go on with valid links. The control deploys a longer period.
"""

import time

from bridged_plant import Plant, arguments, controller, give_up, link, now, verdict


vplc, control = arguments()
SENDER = "PROGRAM S VAR Q AT %QD0 : DINT; Speed : DINT := 70; END_VAR Q := Speed; END_PROGRAM"
RECEIVER = "PROGRAM R VAR Q AT %QD0 : DINT; Speed : DINT; END_VAR Q := Speed; END_PROGRAM"


def body(period):
    return (
        controller("s", period, 0)
        + controller("waits", "40ms", 1, program="r")
        + controller("subs", "40ms", 2, program="r")
        + link("s.Speed", "waits.Speed")
        + link("s.Speed", "subs.Speed", "substitute = 5")
    )


with Plant(vplc, body("1s"), {"s.st": SENDER, "r.st": RECEIVER}) as p:
    p.up()
    time.sleep(2.5)
    # It returns just after a scan of the sender, which fixes the phase of the deploy.
    p.read("a", "s", "Speed")
    began = now()
    done = p.deploy(body("2s" if control else "100ms"))
    if done.returncode:
        give_up(done.stdout)
    time.sleep(2)
    rows = [r for r in p.trace() if int(r["time_ns"]) > began * 1e9]
    halts = [r for r in rows if r["controller"] == "waits" and r["event"] != "applied"]
    wrong = [
        r
        for r in rows
        if r["controller"] == "subs" and r["event"] == "applied" and r["outputs"][:2] != "46"
    ]
    verdict(
        halts or wrong,
        "both receivers to drive the sender's 70 throughout",
        "%d falls to safe values at one, and %d outputs of the substitute at the other"
        % (len(halts), len(wrong)),
    )
