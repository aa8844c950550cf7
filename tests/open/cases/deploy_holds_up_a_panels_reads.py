"""A panel polls a controller with a period of 3 s ten times a second. Deploys change the
program of another controller, and the last two add to the map. With --control there is no deploy.
"""

import threading
import time

from scada_plant import MODBUS, Panel, Plant, controller, expose, give_up, run, verdict, wait


PROGRAM = "PROGRAM P VAR N : INT; %s END_VAR N := (N + 1) MOD 1000; END_PROGRAM\n"


def main(vplc, control):
    body = (
        controller(period="3s")
        + controller("other", program="q.st", couplers=None)
        + MODBUS
        + expose("k0.N", register=0, as_="INT")
    )
    with Plant(vplc, body, {"p.st": PROGRAM % "", "q.st": PROGRAM % ""}) as plant:
        plant.up(60)
        panel, waits, values, over = Panel(plant, "a", 9), [], [], threading.Event()
        wait(lambda: isinstance(panel.registers(0), list), 9) or give_up("no value came")

        def poll():
            while not over.wait(0.1):
                began = time.monotonic()
                values.append(panel.registers(0))
                waits.append(time.monotonic() - began)

        poller = threading.Thread(target=poll, daemon=True)
        poller.start()
        for turn in range(1, 4):
            seen = plant.read("a", "N")  # This ends just after a scan.
            plant.put("q.st", PROGRAM % "".join("V%d : INT;" % at for at in range(turn)))
            if turn > 1:
                body += expose("other.V%d" % (turn - 1), register=turn, as_="INT")
                plant.describe(body)
            if not seen or not control and plant.cli("deploy").returncode:
                give_up("the read or the deploy failed")
        time.sleep(3)
        over.set()
        poller.join()
        counts = [each for each in values if isinstance(each, list)]
        return verdict(
            max(waits) < 1 and counts == sorted(counts),
            "each read within a panel's timeout of 1 s, and no value that goes back",
            "up to %.1f s, and %d refusals" % (max(waits), len(values) - len(counts)),
        )


run(main)
