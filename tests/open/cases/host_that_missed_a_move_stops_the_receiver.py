"""A host is off while a deploy moves a link's sender to other hosts. It returns while etcd is down.
The receiver, which two other hosts run well, must go on running. With --control, etcd stays up.
"""

import json
import time

from scada_plant import ETCD, Plant, controller, give_up, run, verdict


SENDER = "PROGRAM P VAR N : DINT; END_VAR N := N + 1; END_PROGRAM\n"
RECEIVER = (
    "PROGRAM R VAR Count : DINT; Motor AT %QX0.0 : BOOL; END_VAR Motor := TRUE; END_PROGRAM\n"
)


def body(hosts):
    return (
        controller("sender", program="s.st", extra="hosts = " + json.dumps(hosts), port=4201)
        + controller("k0", program="r.st", extra='hosts = ["a", "b", "c"]')
        + '[[link]]\nfrom = "sender.N"\nto = "k0.Count"\n'
    )


def main(vplc, control):
    with Plant(
        vplc, body(["a", "b", "c"]), {"s.st": SENDER, "r.st": RECEIVER}, hosts=6, head=ETCD
    ) as plant:
        plant.etcd()
        plant.up()
        plant.cli("deploy").returncode == 0 or give_up("the first deploy failed")
        first = plant.states()["k0"]["primary"]
        plant.stop(first)
        time.sleep(1)
        plant.describe(body(["d", "e", "f"]))
        plant.cli("deploy").returncode == 0 or give_up("the move failed")
        plant.states()["k0"]["halts"] and give_up("the receiver waits before the host is back")
        if not control:
            plant.kill("etcd")
        plant.start(first)
        time.sleep(20)
        state = plant.states().get("k0") or give_up("no status")
        return verdict(
            not state["halts"],
            "the receiver to run",
            "its primary on %s, halted by %s" % (state["primary"], state["halts"] or "nothing"),
        )


run(main)
