"""The whole network loses 3% of its packets. The usual primary of three controllers with 16
segments each is cut from them for a moment. It is no worse than the other hosts after that, so it
must get its controllers back in 200 periods. The control loses nothing.
"""

from narrow_plant import CONTROL, Plant, give_up, verdict, wait

PLANT = Plant(3, "[tuning]\nmulticast = false", record=False)

with PLANT.add("100ms", 3, segments=16, hosts=["h1", "h2", "h3"]) as p:
    p.up()
    loss = p.loss(0 if CONTROL else 3)
    away = set()

    def at_home():
        return {name for name, each in p.states().items() if each.get("primary") == "h1"}

    def are_all_back():
        away.difference_update(at_home())
        return not away

    p.rules(p.cut(["h1"], ["f1"]), loss)
    wait(lambda: not at_home(), 10) or give_up("the controllers did not move")
    away.update(p.names)
    p.rules(loss)
    verdict(not wait(are_all_back, 20), "all controllers back", "%d away" % len(away))
