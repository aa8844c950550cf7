"""Of two networks, the first drops packets of over 1,400 bytes, as a switch with a wrong MTU does.
The second is sound. Commands never change over: the status shows no host, a deploy fails, and no
host has an alarm.

--control has the first network drop everything.
"""

import time

from disks_plant import CONTROL, Plant, controller, program, say, verdict


BODY = "".join(controller("k%d" % n) for n in range(8))

with Plant(BODY, networks=2, etcd=True) as p:
    p.up()
    p.nft(
        "table bridge u { chain p { type filter hook prerouting priority 0; "
        'iifname "v0*" ether type ip %s drop; }; }' % ("" if CONTROL else "meta length > 1400")
    )
    time.sleep(4)
    seen = [p.state() for _ in range(3)]
    p.told("status")
    reports = [p.call(h, "GET", "/v1/host", net=1)[1] for h in p.hosts]
    say("asked by network b, the hosts have the alarms", [r.get("alarms") for r in reports])
    p.put("p.st", program(body="Step := 2;"))
    code = p.told("deploy", timeout=60).returncode
    verdict(
        code != 0 or seen[-1] != "protected",
        "commands that go by the sound network",
        "the states %s, and a deploy that exits with %d" % (seen, code),
    )
