"""Three hosts with 150 controllers at 50 ms share one CPU, first with two standbys each and then
with none.

In three spells of 3 s, a program of higher priority leaves them 80, 70 and 60% of what the first
plant takes in calm. The standbys must not make those trip many more couplers. The control has no
spell. Other work on that CPU spoils it.
"""

import glob
import os
import time

from narrow_plant import CONTROL, Plant, give_up, now, sh, verdict, wait


cpus = sorted(os.sched_getaffinity(0))
if len(cpus) < 2:
    give_up("it needs two CPUs")
os.sched_setaffinity(0, cpus[1:])
pinned = ["taskset", "-c", str(cpus[0])]
HOG = """import sys, time
began = tick = time.monotonic()
while tick < began + 3:
    while time.monotonic() < tick + 0.004 * float(sys.argv[1]): pass
    tick += 0.004
    time.sleep(max(tick - time.monotonic(), 0.0001))
"""


def trial(standbys, left=None):
    def used():
        return (
            sum(
                int(open(t + "/schedstat").read().split()[0])
                for h in p.hosts
                for t in glob.glob("/proc/%d/task/*" % p.procs[h].pid)
                if open(t + "/comm").read().startswith("lane")
            )
            / 1e9
        )

    with Plant(3, "[tuning]\nmulticast = false").add(
        "50ms", 150, keys="standbys = %d" % standbys
    ) as p:
        p.start_fields()
        p.start(*p.hosts)
        if not wait(lambda: p.is_whole() or not standbys and p.tally().get("degraded") == 150, 30):
            give_up("the plant did not start")
        for h in p.hosts:
            sh("taskset -a -p -c %d %d" % (cpus[0], p.procs[h].pid))
        time.sleep(3)
        began, cpu, sent = now(), used(), p.offered()
        time.sleep(3)
        cpu, calm = (used() - cpu) / (now() - began), (p.offered() - sent)["udp"] / (now() - began)
        left = left or cpu
        spell, sent = now(), p.offered()
        for share in (0.8, 0.7, 0.6):
            (
                sh("sleep 3")
                if CONTROL
                else sh("chrt -f 60 /usr/bin/python3 - %f" % (1 - share * left), pinned, HOG)
            )
            time.sleep(2)
        busy = (p.offered() - sent)["udp"] / (now() - spell)
        moves = sum(e["event"] == "takeover" for e in p.events())
        trips = [t for t, _, _ in p.trips(began, now())]
    if sum(t < spell for t in trips) > 20:
        give_up("the plant was not calm before the spell")
    print(
        "standbys %d: lanes take %.0f%% of the CPU in calm; %d datagrams a second, then %d; %d"
        " takeovers; %d trips" % (standbys, 100 * cpu, calm, busy, moves, len(trips))
    )
    return len(trips), left


two, left = trial(2)
none, _ = trial(0, left)
verdict(
    two > 2 * none + 150,
    "about as many trips with standbys as without",
    "%d against %d" % (two, none),
)
