"""If fewer than half of a controller's hosts answer, starting one of them again lets the work go
on.

Five hosts, and no couplers. Three die one after another, and one of them is started again. A write
must be confirmed, or a deploy must be able to remove the other two. With --empty it has an empty
disk. In the control it was only frozen.
"""

import sys
import time

from loopback_plant import CONTROL, Plant, main


def test():
    with Plant("abcde", couplers=False) as plant:
        plant.up()
        plant.deploy()
        time.sleep(2)
        seen = plant.seen("k0")
        dead = [host for host in plant.hosts if host not in (seen["primary"], seen["standbys"][0])]
        for host in dead:
            plant.pause(host) if CONTROL and host == dead[0] else plant.kill(host)
            time.sleep(2)
        if "--empty" in sys.argv and not CONTROL:
            plant.wipe(dead[0])
        plant.thaw(dead[0]) if CONTROL else plant.start(dead[0])
        time.sleep(8)
        state, write = plant.states().get("k0"), plant.run("write", "k0", "Setpoint", 333)
        for host in dead[1:]:
            del plant.hosts[host]
        plant.save()
        done = plant.run("deploy")
        return (
            0 in (write.returncode, done.returncode),
            "a confirmed write, or a deploy that removes the dead",
            (
                f"{state}, exit {write.returncode} of the write, and exit {done.returncode} of the"
                " deploy"
            ),
        )


main(test)
