"""The primary and its first standby are cut from the third host and the couplers. The third takes
over, and no coupler trips. The old primary scans on with its standby, misses its inputs, and
records a trip. That stays in every host's history. The control cuts off only the primary.
"""

import csv
import time

from clients_plant import arguments, controller, give_up, small, verdict, wait


vplc, control = arguments()
with small(vplc, controller(keys='hosts = ["a", "b", "c"]'), record=True) as plant:
    plant.up()
    for _ in range(3):
        state = wait(lambda: len((c := plant.states()["k0"])["standbys"]) == 2 and c, 25)
        if not state:
            give_up("the controller has not two standbys")
        time.sleep(1)
        side = [state["primary"]] + state["standbys"][: 0 if control else 1]
        plant.cut(
            [
                pair
                for h in side
                for pair in plant.both(h, [x for x in ["a", "b", "c", "field"] if x not in side])
            ]
        )
        time.sleep(3)
        plant.heal()
        time.sleep(5)
        if any(e["event"] == "trip" for e in plant.events("c")):
            break
    told = [e for e in plant.events("c") if e["event"] == "trip"]
    rows = list(csv.DictReader(open(plant.trace())))
    first = next((n for n, row in enumerate(rows) if any(bytes.fromhex(row["outputs"]))), None)
    if first is None or any(
        row["event"] != "applied" or not any(bytes.fromhex(row["outputs"])) for row in rows[first:]
    ):
        give_up("the coupler really went safe")
    gap = (
        max(int(y["time_ns"]) - int(x["time_ns"]) for x, y in zip(rows[first:], rows[first + 1:]))
        / 1e6
    )
    verdict(
        bool(told),
        "no trip in the history, since the coupler never went safe: its longest gap was %d ms, and"
        " its watchdog is 400 ms" % gap,
        "%s" % [(e["host"], e["level"], e["message"]) for e in told],
    )
