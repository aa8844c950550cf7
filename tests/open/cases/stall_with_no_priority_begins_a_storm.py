"""Twelve hosts of the reference plant, at ten times its periods, have no real-time priority, and
take most of two CPUs.

They are calm, and then all stall for a second. From 3 s later hardly any coupler may trip. The
control has no stall. It tries up to four sizes, to find one that is calm and yet nearly fills them.
The CPUs must be free of other work.
"""

import collections
import os
import re
import subprocess
import time

from concurrent.futures import ThreadPoolExecutor
from narrow_plant import CONTROL, Plant, VPLC, give_up, now, sh, verdict


cpus = sorted(os.sched_getaffinity(0))


class Reference(Plant):
    """On loopback."""

    def __init__(self, scale):
        super().__init__(0, record=False)
        sh(
            "%s generate %s --hosts=12 --stretch=10 --controllers=2ms=%d,10ms=%d,100ms=%d"
            % (VPLC, self.dir, 80 * scale, 100 * scale, 60 * scale)
        )
        self.text = re.sub(
            r'(rack = .*\naddress = "[\d.]+):\d+', r"\1:4100", open(self.toml).read()
        )
        self.places = dict(
            re.findall(r'\[\[host\]\]\nname = "(\w+)"\n.*\naddress = "([\d.]+):', self.text)
        )
        self.hosts, self.fields = list(self.places), re.findall(
            r'\[\[field\]\]\nname = "(\w+)"', self.text
        )
        self.wrap = dict.fromkeys(
            self.hosts + self.fields,
            [
                "prlimit",
                "--rtprio=0",
                "setpriv",
                "--bounding-set=-sys_nice",
                "--inh-caps=-sys_nice",
            ],
        )

    def ip(self, host):
        return self.places[host]

    def wire(self):
        sh("ip link set lo up")

    def counts(self):
        with ThreadPoolExecutor(12) as pool:
            each = list(pool.map(lambda h: self.metrics(h, timeout=30), self.hosts))
        return sum(each, collections.Counter()) if all(each) else give_up("a host gave no metrics")

    def rates(self, seconds):
        began, before = now(), self.counts()
        time.sleep(seconds)
        grown = self.counts() - before
        return {
            k: round(grown[name] / (now() - began))
            for k, name in dict(
                trips="controller_trips_total",
                takeovers="host_takeovers_total",
                datagrams="host_datagrams_sent_total",
            ).items()
        }


def trial(scale):
    with Reference(scale) as p:
        p.up(30)
        time.sleep(3)
        for process in p.procs.values():
            subprocess.run(
                ["taskset", "-a", "-p", "-c", "%d,%d" % tuple(cpus[:2]), str(process.pid)],
                capture_output=True,
            )
        calm = next(
            (rates for rates in (p.rates(2) for _ in range(3)) if rates["trips"] == 0), None
        )
        if not calm:
            return None
        if not CONTROL:
            p.freeze(*p.hosts)
            time.sleep(1)
            p.thaw(*p.hosts)
        time.sleep(3)
        later = p.rates(8)
    print("scale %s, a second: %s in calm, and then %s" % (scale, calm, later))
    return later["trips"]


if len(cpus) < 3:
    give_up("it needs three CPUs")
trips, scale, step = None, 1.05, 0.16
for _ in range(4):
    result = trial(round(scale, 2))
    trips = trips if result is None else result
    if result is not None and (CONTROL or result > 250):
        break
    scale += step if result is not None else -step
    step *= 0.75
if trips is None:
    give_up("the plant was never calm on these CPUs")
verdict(trips > 250, "no storm from 3 s to 11 s after the stall", "%d trips a second" % trips)
