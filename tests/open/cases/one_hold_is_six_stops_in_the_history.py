"""One `vplc stop` of a lost controller is six events. --control stops a running one."""

import time

from etcd_plant import CONTROL, Plant, main


def test():
    with Plant(etcd=0) as plant:
        plant.up()
        if not CONTROL:
            time.sleep(1.5)
            plant.kill(*"abc")
            plant.start(*"abc")
            plant.await_state("lost")
        plant.must("stop", "k0")
        time.sleep(1)
        stops = [each["message"] for each in plant.events() if each["event"] == "stop"]
        return len(stops) == 1, "one stop event", f"{len(stops)}: {set(stops)}"


main(test)
