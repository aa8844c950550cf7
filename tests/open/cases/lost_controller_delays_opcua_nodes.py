"""One controller, with a period of 3 s, is lost. Deploys then expose more tags of another. Each
node must be there within about a second. With --control no controller is lost.
"""

import asyncio
import time

from scada_plant import Gateway, Plant, controller, expose, give_up, run, ua_read, verdict, wait


PROGRAM = "PROGRAM P VAR N : DINT; V : ARRAY[0..9] OF INT; END_VAR N := N + 1; END_PROGRAM\n"


def body(count):
    tags = ["k0.N", "slow.N"] + ["k0.V[%d]" % at for at in range(count)]
    return (
        controller(couplers=None, extra='hosts = ["a", "b", "c"]')
        + controller("slow", "3s", couplers=None, extra='hosts = ["d"]\nstandbys = 0')
        + expose(tags)
    )


async def main(vplc, control):
    with Plant(vplc, body(0), {"p.st": PROGRAM}, hosts=4) as plant:
        plant.start(*plant.hosts)
        wait(lambda: plant.read("a", "N") and plant.read("a", "N", name="slow"), 30)
        if not control:
            plant.kill("d")
        gateway = await Gateway(plant, hosts="abc").start()
        client = await gateway.connect()
        await asyncio.sleep(14)
        delays = []
        for count in (1, 2):
            plant.describe(body(count))
            plant.cli("deploy").returncode in (0, 3) or give_up("the deploy failed")
            began, name = time.monotonic(), "k0.V[%d]" % (count - 1)
            while (await ua_read(client, name))[0].StatusCode.name == "BadNodeIdUnknown":
                await asyncio.sleep(0.1)
                time.monotonic() < began + 20 or give_up("the node never came")
            delays.append(round(time.monotonic() - began, 1))
            if delays[-1] > 4:
                break
        return verdict(max(delays) <= 4, "new nodes within about a second", "%s s" % delays)


run(main, opcua=True)
