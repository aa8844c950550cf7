"""Panel B sets 80. Panel A's 50 is refused, and its repeat is held up on the network.

B's operator enters 80 a third time meanwhile, which is confirmed. The 50 then lands, and must be
refused. In the control B enters 81.
"""

import time

from loopback_plant import CONTROL, Panel, Plant, expose_setpoint, main, need, nft, wait


def test():
    with Plant("abc") as plant:
        expose_setpoint(plant)
        plant.up()
        late, other = Panel("a", "127.0.9.51"), Panel("b", "127.0.9.52")
        need(wait(lambda: late.write(10) == 0), "the panel cannot write")
        time.sleep(0.1)
        need(wait(lambda: other.write(80) == 0), "the other cannot write")
        need(other.write(80) == 0, "no second write")
        need(late.write(50) == 6, "the first try was not refused")
        time.sleep(0.1)
        late.hold_up()
        late.send(50)
        time.sleep(0.05)
        wanted = 81 if CONTROL else 80
        need(other.write(wanted) == 0, "no write")
        nft()
        answer = late.answer()
        value = plant.read("k0", "Setpoint")
        return (
            value == str(wanted),
            f"Setpoint = {wanted}, which was sent last and confirmed",
            f"Setpoint = {value}, and the late write's answer {answer}",
        )


main(test)
