"""The cable to 24 Modbus devices passes 1.4 times their calm packets, with a queue of 30 ms. There
is no fault. With --control the cable is the same, but `standbys = 0`: no host tests its way.
"""

import json
import subprocess
import time

from cabinet_plant import CONTROL, Plant, controller, modbus, now
from stalls import Stalls


COUNT, SECONDS = 24, 12


def packets():
    text = subprocess.check_output(["ip", "-s", "-j", "link", "show", "io-cab"])
    return json.loads(text)[0]["stats64"]["tx"]["packets"]


def limit(p, rate):
    for enter, card in ((p.machines["cab"].enter, "io"), ([], "io-cab")):
        for words in (
            "root handle 1: stab overhead 0 mpu 1600 mtu 2047 tsize 512 linklayer "
            "ethernet tbf rate %dbit burst 48000 limit 10000000" % (rate * 1600 * 8),
            "parent 1:1 pfifo limit %d" % (rate * 30 // 1000),
        ):
            subprocess.run(
                enter + ["tc", "qdisc", "replace", "dev", card] + words.split(), check=True
            )


devices = "".join(modbus(k, 'own_watchdog = "5s"') for k in range(COUNT))
keys = 'standbys = 0\nhosts = ["a"]' if CONTROL else ""
with Plant(controller(keys=keys) + devices, "m" * COUNT) as p:
    p.up()
    time.sleep(3)
    before, began = packets(), now()
    time.sleep(4)
    calm = (packets() - before) / (now() - began)
    stalls = Stalls(p, 0.02)
    limit(p, int(1.4 * calm))
    began = now()
    time.sleep(SECONDS)
    trips = [e["t"] for e in p.log(since=began, what="out") if not e["scan"]]
    spells = sum(b - a > 0.3 for a, b in zip([0] + trips, trips))
    # One or two spells may be stalls of a shared machine.
    stalls.verdict(
        spells >= 3,
        "no trip on a cable for 1.4 times the calm %d packets a second" % calm,
        "%d trips in %d spells in %d s" % (len(trips), spells, SECONDS),
    )
