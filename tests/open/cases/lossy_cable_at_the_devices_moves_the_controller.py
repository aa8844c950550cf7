"""The cable of eight Modbus devices loses 3% of its packets, for all hosts alike.

No host is better than another, so the controller must stay where it is. The control loses nothing.
"""


from cabinet_plant import CONTROL, Plant, controller, give_up, modbus, wait
from stalls import Stalls


with Plant(controller() + "".join(modbus(k, 'watchdog = "1s"') for k in range(8)), "m" * 8) as p:
    p.up()
    p.runs(0) or give_up("the devices do not run")
    stalls = Stalls(p, 0.02)
    p.drop(
        *(
            []
            if CONTROL
            else [
                '%s "io-cab" ether type ip numgen random mod 100 < 3' % way
                for way in ("iifname", "oifname")
            ]
        )
    )
    primaries = [p.primary()]

    def has_moved_thrice():
        if (primary := p.primary()) not in (None, primaries[-1]):
            primaries.append(primary)
        return len(primaries) > 3

    stalls.verdict(
        wait(has_moved_thrice, 30, 0.3),
        "a controller that stays",
        "%d moves" % (len(primaries) - 1),
    )
