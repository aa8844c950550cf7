"""After a live change to a longer period, spares get no receipts for many scans. A resume then
comes back stopped for no cause.

Four hosts. The period goes from 10 ms to 2 s. 14 s later the power fails, and all hosts boot. The
control has 2 s from the start.
"""

import time

from loopback_plant import CONTROL, Plant, main


def test():
    with Plant(
        "abcd", controllers=("k0", "k1", "k2"), period="2s" if CONTROL else "10ms", watchdog="6s"
    ) as plant:
        plant.up()
        plant.deploy()
        time.sleep(2)
        for table in plant.controllers.values():
            table["period"] = "2s"
        plant.deploy()
        time.sleep(14)
        plant.power_cut()
        plant.boot()
        plant.await_state("lost")
        plant.insist("resume", "--lost")
        time.sleep(5)
        stopped = [
            each["name"]
            for each in plant.status()["controllers"]
            if "operator" in each.get("halts", [])
        ]
        return not stopped, "that all three run after the resume", f"stopped: {stopped}"


main(test)
