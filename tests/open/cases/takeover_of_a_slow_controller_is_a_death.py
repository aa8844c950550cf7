"""The primary of eight controllers with no couplers and a period of 5 s dies. A stream at another
host must stay good. With --control the period is 2 s.
"""

import time

from scada_plant import Plant, Stream, controller, give_up, run, verdict, wait


PROGRAM = "PROGRAM P VAR N : DINT; END_VAR N := N + 1; END_PROGRAM\n"
NAMES = ["k%d" % at for at in range(8)]


def main(vplc, control):
    period = 2 if control else 5
    body = "".join(
        controller(name, "%ds" % period, couplers=None, extra='hosts = ["a", "b", "c"]')
        for name in NAMES
    )
    with Plant(vplc, body, {"p.st": PROGRAM}, hosts=4) as plant:
        plant.start(*plant.hosts)
        plant.settle(60)
        stream = Stream(plant, "d", ["k*.N"])

        def told(quality, since=0):
            return sorted(
                {
                    line["controller"]
                    for line in list(stream.lines)
                    if line["at"] > since
                    for change in line["changes"]
                    if change["quality"] == quality
                }
            )

        wait(lambda: told("good") == NAMES, 15) or give_up("no values came")
        time.sleep(0.5)
        primary, began = plant.states()["k0"]["primary"], time.monotonic()
        plant.kill(primary)
        time.sleep(2.7 * period)
        told("good", began) == NAMES or give_up("not all were taken over")
        return verdict(not told("stale", began), "none stale", told("stale", began))


run(main)
