"""Three hosts drive 24 adapters. The cables between the hosts pass 1,050 packets a second, which is
four times what the calm plant needs. One host stalls, and another dies just after it is back.

No adapter may trip. The control has no limit.
"""

import signal
import subprocess
import time

from cabinet_plant import CONTROL, Plant, adapter, controller, give_up, now, verdict

LINES = 24
LIMIT = """ip link set {0} gso_max_segs 1
tc qdisc replace dev {0} root handle 1: stab overhead 0 mpu 1600 mtu 2047 tsize 512 \
    linklayer ethernet tbf rate 13440000bit burst 48000 limit 10000000
tc qdisc replace dev {0} parent 1:1 pfifo limit 31"""

lines = "".join(
    controller("k%d" % k, "50ms") + adapter(k, originator="198.18.1.%d" % (130 + k))
    for k in range(LINES)
)
with Plant(lines, "e" * LINES) as p:
    p.up()
    time.sleep(3)
    for host in [] if CONTROL else p.hosts:
        p.machines[host].run("sh", "-ec", LIMIT.format("plant"))
        subprocess.run(["sh", "-ec", LIMIT.format("plant-" + host)], check=True)
    p.signal("a", signal.SIGSTOP)
    time.sleep(0.9)
    p.signal("a", signal.SIGCONT)
    time.sleep(1)
    p.whole() or give_up("the plant does not recover from the stall")
    time.sleep(0.3)
    died = now()
    p.signal("c", signal.SIGSTOP)
    time.sleep(3)
    trips = sum(not event["scan"] for event in p.log(since=died, what="out"))
    verdict(trips, "no trip", "%d tripped adapters" % trips)
