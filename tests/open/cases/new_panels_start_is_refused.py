"""An HTTP client starts a machine. A panel connects at once, and sends a stop and then a start,
each as soon as the last is answered. That start came last, and must be made. The control pauses.
"""

import struct
import time

from scada_plant import MODBUS, Panel, Plant, controller, expose, give_up, run, verdict, wait

PROGRAM = "PROGRAM P VAR Run, Seen : BOOL; END_VAR Seen := Run; END_PROGRAM"
BODY = MODBUS + controller() + expose("k0.Run", writable=True, stop_value=False, coil=0)
STOP, START = (struct.pack(">BHH", 5, 0, on) for on in (0, 0xFF00))


def main(vplc, control):
    with Plant(vplc, BODY, {"p.st": PROGRAM}) as p:
        p.up()
        wait(lambda: Panel(p, "a").ask(STOP) == STOP, 9) or give_up("the panel cannot write")
        refusals = 0
        for _ in range(20):
            p.call("b", "PUT", "k0/tags/Run", "TRUE")
            time.sleep(0.1 if control else 0)
            panel = Panel(p, "a")
            panel.ask(STOP)
            refusals += panel.ask(START) == "exception 6"
            panel.close()
        return verdict(refusals == 0, "each start made", "%d refused" % refusals)


run(main)
