"""Three values as a stream and MQTT give them. --only=reference, flags or zero judges one. With
--control they are read in forms that work: the variable itself, one bit, and -1.0.
"""

import json
import sys
import time

from scada_plant import (
    MQTT,
    Plant,
    Scada,
    Stream,
    controller,
    expose,
    give_up,
    l5x,
    run,
    verdict,
    wait,
)


PROGRAM = """PROGRAM P VAR Level : INT := 7; Shown : REFERENCE TO INT; Flow : REAL; END_VAR
Shown REF= Level; END_PROGRAM
"""


def main(vplc, control):
    level, flags = ("Level", "Flags[3]") if control else ("Shown", "Flags")
    names = ["k0." + level, "k0.Flow", "k1." + flags]
    body = (
        controller(couplers=None)
        + controller("k1", program="l.L5X", couplers=None)
        + MQTT
        + expose(names)
    )
    files = {"p.st": PROGRAM, "l.L5X": l5x({"Flags": "BOOL[32]"}, ["OTE(Flags[3]);"])}
    with Plant(vplc, body, files) as plant:
        plant.broker()
        scada = Scada()
        plant.start(*plant.hosts)
        plant.settle()
        plant.call("a", "PUT", "k0/tags/Flow", "-1.0" if control else "-0.0")
        stream = Stream(plant, "a", names)
        wait(lambda: len(stream.latest) == 3 and flags in scada.latest, 10) or give_up("no values")
        time.sleep(0.5)
        plant.call("a", "PUT", "k0/tags/Flow", "0.0")
        time.sleep(1)
        got = {tag: json.dumps(change["value"]) for tag, change in stream.latest.items()}
        bits = "true" if control else json.dumps([at == 3 for at in range(32)])
        cases = {"reference": (level, "7"), "flags": (flags, bits), "zero": ("Flow", "0.0")}
        only = [word[7:] for word in sys.argv if word.startswith("--only=")] or cases
        wrong = [
            "%s = %s (%s)" % (tag, got[tag], stream.latest[tag]["quality"])
            for tag, right in map(cases.get, only)
            if got[tag] != right
        ]
        print("by MQTT:", {tag: scada.latest[tag]["value"] for tag in got})
        return verdict(not wrong, "7, a list of BOOLs, and 0.0", ", ".join(wrong) or "those")


run(main)
