"""A resume comes back stopped if a host was down for the last five seconds and three scans. Just
after a shorter period it runs.

Four hosts at a period of 1 s. A spare dies, 15 s later the period goes to 20 ms, and the power
fails at once. All hosts boot. The control keeps its period.
"""

import time

from loopback_plant import CONTROL, Plant, main


def test():
    with Plant("abcd", period="1s", watchdog="4s", standbys=1) as plant:
        plant.up()
        plant.deploy()
        time.sleep(5)
        seen = plant.seen("k0")
        plant.kill(
            next(host for host in plant.hosts if host not in (seen["primary"], seen["standby"]))
        )
        time.sleep(15)
        if not CONTROL:
            plant.controllers["k0"]["period"] = "20ms"
            plant.deploy()
        time.sleep(1.5)
        plant.power_cut()
        plant.boot()
        plant.await_state("lost")
        plant.insist("resume", "k0")
        time.sleep(3)
        stopped = "operator" in plant.seen("k0").get("halts", [])
        return stopped, "that it comes back stopped", "that" if stopped else "a machine that runs"


main(test)
