"""A plant with two standbys is shut down, and each standby's host comes back alone. The Modbus
device is safe, so the status must have no alarm. In the control the primary's host comes back.
"""

from cabinet_plant import CONTROL, Plant, controller, give_up, modbus, verdict, wait

with Plant(controller() + modbus(0), "m", hosts="abcd") as p:
    p.up()
    p.runs(0) or give_up("the device does not run")
    # A confirmed command shows that the disks have a state of this run.
    p.cli("start", "line").returncode == 0 or give_up("no start")
    before = p.state()
    p.cli("shutdown").returncode == 0 or give_up("no shutdown")
    wait(lambda: all(each.poll() is not None for each in p.procs.values()), 5)
    p.kill(*p.hosts)
    alarms = 0
    for host in [before["primary"]] if CONTROL else before["standbys"]:
        p.start(host)
        wait(lambda: p.state().get("state") == "starting", 10) or give_up("it is not starting")
        alarms += bool(wait(lambda: p.state().get("outputs_unknown"), 1))
        p.kill(host)
    verdict(alarms > 0, "no alarm after a shutdown", "%d hosts with one" % alarms)
