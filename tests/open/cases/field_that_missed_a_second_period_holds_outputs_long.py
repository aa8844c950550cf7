"""A controller's period is deployed from 500 ms to 2 s, and then to 40 ms while its field cannot
reach etcd. Its watchdog is the default. All hosts then die. The outputs must go safe within 80 ms.
In the control the plant begins at 2 s, so the missed change is its first.
"""

import time

from bridged_plant import Plant, arguments, controller, give_up, verdict


vplc, control = arguments()
PROGRAM = "PROGRAM P VAR Q AT %QW0 : INT; END_VAR Q := 1; END_PROGRAM"


def body(period):
    return controller("line", period, 0, "", (['"2/2"'],))


with Plant(vplc, body("2s" if control else "500ms"), {"line.st": PROGRAM}) as p:
    p.up()
    if p.deploy(body("2s")).returncode:
        give_up("the first change failed")
    time.sleep(2)
    p.cut(p.both("field", ["etcd"]))
    done = p.deploy(body("40ms"))
    print(done.stdout.strip())
    time.sleep(6)
    if done.returncode or p.states()["line"]["period_ms"] != 40:
        give_up("the second change failed")
    p.kill(*p.hosts)
    time.sleep(5)
    last, safe = p.trace()[-2:]
    if (last["event"], safe["event"]) != ("applied", "safe"):
        give_up("the record does not end in a trip")
    held = (int(safe["time_ns"]) - int(last["time_ns"])) / 1e6
    verdict(held > 100, "the outputs safe 80 ms after the last frame", "%.0f ms" % held)
