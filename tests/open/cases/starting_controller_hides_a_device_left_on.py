"""All hosts die, and one comes back. A Modbus device with no watchdog is still on, so the status
must have the alarm. In the control the plant is shut down instead, and there must be none.
"""

from cabinet_plant import CONTROL, Plant, controller, give_up, modbus, verdict, wait

with Plant(controller() + modbus(0), "m") as p:
    p.up()
    p.runs(0) or give_up("the device does not run")
    last = p.primary()
    # A confirmed command shows that the disks have a state of this run.
    p.cli("start", "line").returncode == 0 or give_up("no start")
    if CONTROL:
        p.cli("shutdown").returncode == 0 or give_up("no shutdown")
        wait(lambda: all(each.poll() is not None for each in p.procs.values()), 5)
    p.kill(*p.hosts)
    p.start(last)
    wait(lambda: p.state().get("state") == "starting", 10) or give_up("it is not starting")
    seen = wait(lambda: (state := p.state()).get("outputs_unknown") and state["state"], 3)
    verdict((seen == "starting") == CONTROL, "an alarm only if it is on", seen or "no alarm")
