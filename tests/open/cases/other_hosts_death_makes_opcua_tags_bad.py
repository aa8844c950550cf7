"""vplc-opcua takes its values from a host that has no seat of a controller with a period of 5 s.
That host dies, and another is at hand. With --control the period is 1 s.
"""

import asyncio

from scada_plant import Gateway, Plant, Watcher, controller, expose, give_up, run, verdict


PROGRAM = "PROGRAM P VAR N : DINT; END_VAR N := N + 1; END_PROGRAM\n"


async def main(vplc, control):
    from asyncua import ua

    body = controller(
        period="1s" if control else "5s", couplers=None, extra='hosts = ["a", "b", "c"]'
    ) + expose("k0.N")
    with Plant(vplc, body, {"p.st": PROGRAM}, hosts=5) as plant:
        plant.start(*plant.hosts)
        gateway = await Gateway(plant, hosts="de").start()
        plant.settle(60)
        client, watcher = await gateway.connect(), Watcher()
        subscription = await client.create_subscription(100, watcher)
        await subscription.subscribe_data_change(client.get_node(ua.NodeId("k0.N", 2)))
        for _ in range(200):
            await asyncio.sleep(0.1)
            if sum(each[3] == "Good" for each in watcher.seen) >= 2:
                break
        else:
            give_up("no values came")
        before = len(watcher.seen)
        plant.kill(gateway.host())
        await asyncio.sleep(6)
        statuses = [each[3] for each in watcher.seen[before:]]
        return verdict(set(statuses) <= {"Good"}, "only Good", statuses)


run(main, opcua=True)
