"""A Modbus device that the hosts drive at 500 ms has a latched input, and is polled every 10 ms. It
gives 16 pulses of 40 ms, and the standby's host dies meanwhile. The program must count them all.
With --tie-breaker, the third host dies instead. The control has no fault.
"""

import sys
import time

from bridged_plant import Devices, Plant, arguments, controller, give_up, modbus, now, verdict


vplc, control = arguments()
PROGRAM = """PROGRAM P VAR In AT %IX0.0 : BOOL; Status AT %IB10 : BYTE; Q AT %QW0 : INT; Was : BOOL; Pulses : DINT; Told : BOOL; END_VAR
IF In AND NOT Was THEN Pulses := Pulses + 1; END_IF; Was := In; Told := Told OR Status.4; Q := 1; END_PROGRAM"""  # noqa: E501
body = controller(
    "line", "500ms", 0, "", ()
) + '[[controller.device]]\nname = "eye"\nlatch = [0]\nstatus_at = "%%IB10"\n%s\n' % modbus(
    writes=1, keys=', poll = "10ms"'
)
began = float("inf")


def level(port):
    return [int(began <= now() < began + 32 * 0.04 and (now() - began) // 0.04 % 2 == 0)]


with Plant(vplc, body, {"line.st": PROGRAM}, record=False) as p:
    device = Devices(p, 1, level)
    p.up(field=False)
    time.sleep(5)
    state = p.states()["line"]
    primary, standby = state["primary"], state["standby"]
    if p.read(primary, "line", "Told") != ["FALSE"]:
        give_up("status bit 4 came before any fault: %s" % p.read(primary, "line", "Told"))
    began = now() + 0.05
    time.sleep(0.3)
    if not control:
        p.kill(
            next(h for h in p.hosts if h not in (primary, standby))
            if "--tie-breaker" in sys.argv
            else standby
        )
    time.sleep(19)
    pulses, told = p.read(primary, "line", "Pulses", "Told")
    polls = [r[0] for r in device.reads if began - 0.1 < r[0] < began + 1.4]
    pause = max(b - a for a, b in zip(polls, polls[1:]))
    alarm = any(e["event"] == "edges_lost" for e in p.events(primary))
    verdict(
        int(pulses) != 16,
        "16 pulses",
        "%s pulses, bit 4 %s, alarm %s, and %.0f ms between two polls"
        % (pulses, told, alarm, pause * 1000),
    )
