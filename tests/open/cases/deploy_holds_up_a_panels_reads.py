"""A panel polls a controller with a period of 3 s ten times a second. Deploys change only the
program of another controller. With --control there is no deploy.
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
        panel, waits, over = Panel(plant, "a", 9), [], threading.Event()
        wait(lambda: isinstance(panel.registers(0), list), 9) or give_up("no value came")

        def poll():
            while not over.wait(0.1):
                began = time.monotonic()
                panel.registers(0)
                waits.append(time.monotonic() - began)

        poller = threading.Thread(target=poll, daemon=True)
        poller.start()
        for turn in range(1, 4):
            seen = plant.read("a", "N")  # This ends just after a scan.
            plant.put("q.st", PROGRAM % "".join("V%d : INT;" % at for at in range(turn)))
            if not seen or not control and plant.cli("deploy").returncode:
                give_up("the read or the deploy failed")
        time.sleep(3)
        over.set()
        poller.join()
        return verdict(
            max(waits) < 1, "each read within a panel's timeout of 1 s", "up to %.1f s" % max(waits)
        )


run(main)
