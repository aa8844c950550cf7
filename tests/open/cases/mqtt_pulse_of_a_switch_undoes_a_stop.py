"""SCADA switches Run off and on in one command, which waits behind a press. Another client's stop
is then confirmed, so Run must stay off. The control only switches it on.
"""

import time

from scada_plant import MQTT, Plant, Scada, controller, expose, give_up, run, verdict, wait

PROGRAM = """PROGRAM P VAR Run, Halt, Seen : BOOL; Set : INT; END_VAR Seen := Halt; END_PROGRAM
CONFIGURATION C TASK T(INTERVAL := T#1s); PROGRAM Main WITH T : P; END_CONFIGURATION
"""
BODY = (MQTT + controller(period="100ms")
        + expose("k0.Run", writable=True, stop_value=False)
        + expose("k0.Halt", writable=True, momentary=True, stop_value=True)
        + expose("k0.Set", writable=True, stop_value="none"))


def main(vplc, control):
    with Plant(vplc, BODY, {"p.st": PROGRAM}) as plant:
        plant.broker()
        scada = Scada()
        plant.up()
        wait(lambda: scada.count("DBIRTH"), 20) or give_up("no birth")
        for turn in range(3):
            plant.call("a", "PUT", "k0/tags/Run", "TRUE")
            scada.command(("Halt", True))
            scada.command(("Set", 1), *[("Run", False)] * (not control), ("Run", True))
            # Once it has refused this, the node has read the commands before it.
            probe = "Probe%dx" % turn
            scada.command((probe, True))
            has_read = wait(lambda: any(probe in plant.log(each) for each in plant.hosts), 10)
            has_read or give_up("the node reads no commands")
            plant.call("a", "PUT", "k0/tags/Run", "FALSE")[0] == 200 or give_up("no stop")
            time.sleep(2.3)
            if plant.read("a", "Run") == ["TRUE"]:
                return verdict(False, "Run to stay off", "it on")
        return verdict(True, "Run to stay off", "that")


run(main)
