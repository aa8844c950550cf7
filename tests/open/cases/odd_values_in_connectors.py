"""Three values as a stream gives them: a reference, a Logix array of BOOL, and 0.0 after -0.0."""

import json

from scada_plant import Plant, Stream, controller, give_up, l5x, run, verdict, wait


PROGRAM = """FUNCTION_BLOCK Gauge VAR_INPUT Of_ : REFERENCE TO INT; END_VAR END_FUNCTION_BLOCK
PROGRAM P VAR Level : INT := 7; Shown : REFERENCE TO INT; Dial : Gauge; Flow : REAL; END_VAR
Shown REF= Level; Dial(Of_ := Level); END_PROGRAM
"""


def main(vplc, control):
    names = ["k0.Shown", "k0.Dial", "k0.Flow", "k1.Flags"]
    body = controller(couplers=None) + controller("k1", program="l.L5X", couplers=None)
    files = {"p.st": PROGRAM, "l.L5X": l5x({"Flags": "BOOL[32]"}, ["OTE(Flags[3]);"])}
    with Plant(vplc, body, files) as plant:
        plant.start(*plant.hosts)
        plant.settle()
        plant.call("a", "PUT", "k0/tags/Flow", "-0.0")
        stream = Stream(plant, "a", names)
        wait(lambda: len(stream.latest) == len(names), 10) or give_up("no values")
        plant.call("a", "PUT", "k0/tags/Flow", "0.0")
        plant.call("a", "PUT", "k1/tags/Flags", "[FALSE, TRUE]")
        wanted = {
            "Shown": "null bad_tag",
            "Dial": '{"Of_": null} good',
            "Flow": "0.0 good",
            "Flags": json.dumps([at in (1, 3) for at in range(32)]) + " good",
        }

        def wrong():
            got = {
                tag: f"{json.dumps(change.get('value'))} {change['quality']}"
                for tag, change in stream.latest.items()
            }
            return [f"{tag} = {got[tag]}" for tag in wanted if got[tag] != wanted[tag]]

        wait(lambda: not wrong(), 10)
        read = str(plant.call("a", "GET", "k0/tags/Shown"))
        problems = wrong() + ([] if "is a reference" in read else [read])
        return verdict(not problems, "no address, a list, and 0.0", ", ".join(problems) or "those")


run(main)
