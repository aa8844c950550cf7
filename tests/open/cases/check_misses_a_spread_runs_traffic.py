"""A slow task works on large temporaries. vplc check measures its first run, and later runs send
many times as much. The control gives the task a SLICE of its own, so that all its runs are alike.
"""

import re
import time

from programs_plant import CONTROL, Plant, main, need, wait


TEXT = """PROGRAM Planner
VAR Runs : DINT; END_VAR
VAR_TEMP Work : ARRAY[1..50000] OF DINT; i, j : DINT; END_VAR
Runs := Runs + 1;
FOR j := 1 TO 200 DO FOR i := 1 TO 50000 DO Work[i] := Work[i] * 31 + i * Runs + j; END_FOR; END_FOR;
END_PROGRAM
CONFIGURATION Line TASK Slow(INTERVAL := T#2s, PRIORITY := 5%s); PROGRAM Planner WITH Slow : Planner; END_CONFIGURATION
""" % (  # noqa: E501
    ", SLICE := 5000000" if CONTROL else ""
)


def sent():
    with open("/proc/net/dev") as file:
        return next(
            int(line.split(":")[1].split()[0])
            for line in file
            if line.split(":")[0].strip() == "lo"
        )


def test():
    with Plant(TEXT, period="40ms") as plant:
        sizes = need(re.findall(r"(\d+) B\b", plant.must("check", "--measure")), "no forecast")
        forecast = max(map(int, sizes))
        plant.up()
        need(wait(lambda: int(plant.read("Runs")) > 2), "no runs")
        before = sent()
        time.sleep(6)
        real = (sent() - before) // 150
        return (
            real < 3 * forecast + 5000,
            f"about the forecast of {forecast} bytes a scan",
            f"{real} on the wire",
        )


main(test)
