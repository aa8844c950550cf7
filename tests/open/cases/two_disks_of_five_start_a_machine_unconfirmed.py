"""Of five hosts, three have full disks. A write needs a third disk there, and is not confirmed.
`vplc start` needs none, and must say that it has started the machine.

In the control two disks are full.
"""

import time

from loopback_plant import CONTROL, Plant, main


def test():
    with Plant("abcde", after_power_loss="restart") as plant:
        plant.give_slow_disks(*"abcde")
        plant.up()
        plant.deploy()
        plant.must("stop", "k0")
        seen = plant.seen("k0")
        others = [
            host for host in plant.hosts if host not in (seen["primary"], seen["standbys"][0])
        ]
        plant.slow_down(-1, *(others[1:] if CONTROL else others))
        time.sleep(6)
        write, start = plant.run("write", "k0", "Setpoint", 222), plant.run("start", "k0")
        runs = plant.scans_on("k0")
        return (
            (write.returncode == 0) == CONTROL and start.returncode == 0 and runs,
            "a write that only three disks confirm, and a start that says what it did",
            (
                f"exit {write.returncode} of the write, exit {start.returncode} of the start"
                f" ({start.text}), and k0 {'RUNS' if runs else 'is stopped'}"
            ),
        )


main(test)
