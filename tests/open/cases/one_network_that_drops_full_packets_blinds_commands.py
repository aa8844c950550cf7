"""Of two networks, the first drops packets of over 1,400 bytes, as a switch with a wrong MTU does.
The second is sound. Commands must go by that, and each host must have an alarm that names the
first.

--control has the first network drop everything.
"""

import time

from disks_plant import CONTROL, Plant, controller, program, verdict, wait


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
    is_told = wait(
        lambda: all("network a" in str(p.call(h, "GET", "/v1/host", net=1)[1]) for h in p.hosts), 20
    )
    p.put("p.st", program(body="Step := 2;"))
    code = p.told("deploy", timeout=60).returncode
    verdict(
        code != 0 or seen[-1] != "protected" or not is_told,
        "commands that go by the sound network, and alarms",
        "the states %s, a deploy that exits with %d, and alarms: %s" % (seen, code, bool(is_told)),
    )
