"""A station needs 12 s from its parameters until it is ready. With --control it needs 8 s.

Like p-net, the mock ends a start-up in which no call comes for the time that the controller has
named in its request.
"""


from cabinet_plant import CONTROL, Plant, controller, give_up, station, verdict, wait


with Plant(controller(period="100ms") + station(0), "p") as p:
    p.set(0, slow=8 if CONTROL else 12)
    p.start(*p.hosts)
    wait(lambda: p.log(0, what="record"), 20) or give_up("the station gets no connection")
    runs = p.runs(0, 45)
    verdict(
        not runs,
        "a station in service",
        "%s after %d connections, %d of them ended for lack of a call: %s"
        % (
            "outputs" if runs else "no outputs",
            len(p.log(0, what="opened")),
            len(p.log(0, what="no call came")),
            p.alarms(),
        ),
    )
