"""The switch drops all PROFINET frames from the ports of the two hosts that are not the primary.
Pings pass.

Neither could drive the station, so the controller must not be `protected`. The control drops their
pings too.
"""


from cabinet_plant import CONTROL, Plant, controller, give_up, station, verdict, wait


with Plant(controller() + station(0), "p") as p:
    p.up()
    p.runs(0) or give_up("the station does not run")
    primary = p.primary()
    kind = "" if CONTROL else "ether type { 0x8892, 0x8100 }"
    p.drop(*['iifname "io-%s" %s' % (host, kind) for host in p.hosts if host != primary])
    wait(lambda: p.state().get("state") == "degraded", 12, 0.5)
    state = p.state()
    state.get("primary") == primary or give_up("the primary moved")
    verdict(state["state"] == "protected", "no protection", "the state %s" % state["state"])
