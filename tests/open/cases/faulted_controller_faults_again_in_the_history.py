"""A controller faults once. Its program is mended by a deploy, and the plant is shut down and
started. The history then has a second fault, of the mended revision. --control has no shutdown.
"""

import time

from etcd_plant import CONTROL, Plant, main, program


def test():
    with Plant(etcd=0) as plant:
        plant.put("p.st", program(plain="D : INT := 1; Q : INT;", code="Q := 10 / D;"))
        plant.up()
        plant.deploy()
        plant.must("write", "k0", "D", 0)
        plant.await_state("faulted")
        plant.put("p.st", program(2, plain="D : INT := 1; Q : INT;"))
        plant.deploy()
        if not CONTROL:
            plant.must("shutdown")
            plant.reap(*"abc")
            plant.start(*"abc")
            plant.await_state("faulted")
        time.sleep(1)
        faults = [each["message"] for each in plant.events() if each["event"] == "fault"]
        return len(faults) == 1, "one fault", faults


main(test)
