"""Six running controllers at 40 ms share their hosts. One deploy links each to the one that is
described after it. That must take seconds. The control links each to the one before it.
"""

import subprocess

from bridged_plant import Plant, arguments, controller, link, now, verdict


vplc, control = arguments()
PROGRAM = (
    "PROGRAM P VAR Q AT %QD0 : DINT; N : DINT; L : DINT; END_VAR N := N + 1; Q := L; END_PROGRAM"
)
NAMES = ["k%d" % n for n in range(6)]
body = "".join(
    controller(name, "40ms", n, 'hosts = ["a", "b", "c"]', (['"1/4"'],), "p")
    for n, name in enumerate(NAMES)
)
with Plant(vplc, body, {"p.st": PROGRAM}, record=False) as p:
    p.up()
    p.describe(
        body
        + "".join(
            link(a + ".N", b + ".L")
            for a, b in (zip(NAMES, NAMES[1:]) if control else zip(NAMES[1:], NAMES))
        )
    )
    began = now()
    try:
        result = "exit %d" % p.cli("deploy", timeout=95).returncode
    except subprocess.TimeoutExpired:
        result = "no end"
    took = now() - began
    verdict(
        took > 25 or result != "exit 0",
        "the deploy to take a few seconds",
        "%s after %.0f s" % (result, took),
    )
