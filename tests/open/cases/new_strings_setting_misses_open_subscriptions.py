"""A deploy only sets strings = "windows-1252". A stream and the MQTT node that were there before
must follow it. SCADA then writes a text with a euro sign, which must be stored as the one byte of
Windows-1252. With --control the same deploy also adds a variable.
"""

import time

from scada_plant import MQTT, Plant, Scada, Stream, controller, expose, give_up, run, verdict, wait


PROGRAM = """PROGRAM P
VAR Label : STRING[30]; Scans : DINT; %s END_VAR
Scans := Scans + 1;
END_PROGRAM
"""


def main(vplc, control):
    scada_part = MQTT + expose("k0.Label", writable=True)
    with Plant(vplc, controller() + scada_part, {"p.st": PROGRAM % ""}) as plant:
        plant.broker()
        scada = Scada()
        plant.up()
        plant.cli("deploy").returncode == 0 or give_up("the first deploy failed")
        plant.call("a", "PUT", "k0/tags/Label", "'K$E4se 2 $80'")
        stream = Stream(plant, "a", ["k0.Label"])
        wait(lambda: scada.latest.get("Label", {}).get("value"), 15) or give_up("no birth came")
        plant.describe(controller(extra='strings = "windows-1252"') + scada_part)
        plant.put("p.st", PROGRAM % ("Other : DINT;" if control else ""))
        plant.cli("deploy").returncode == 0 or give_up("the second deploy failed")
        time.sleep(3)
        shown = stream.latest["Label"]["value"], scada.latest["Label"]["value"]
        scada.command(("Label", "K\u00e4se 3 \u20ac"))
        wait(lambda: "3" in plant.read("a", "Label")[0], 5) or give_up("the command was not made")
        stored = text_of(plant)
        return verdict(
            shown == ("K\u00e4se 2 \u20ac",) * 2 and stored == "K\u00e4se 3 \u20ac",
            "%s for both clients, and %s stored"
            % (ascii("K\u00e4se 2 \u20ac"), ascii("K\u00e4se 3 \u20ac")),
            "%s from the stream, %s from MQTT, and %s stored"
            % (ascii(shown[0]), ascii(shown[1]), ascii(stored)),
        )


def text_of(plant):
    stream = Stream(plant, "b", ["k0.Label"])
    return (wait(lambda: stream.latest.get("Label"), 5) or give_up("no line came"))["value"]


run(main)
