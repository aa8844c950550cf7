"""A start waits behind its own session's Stop press. vplc-opcua stalls until that is answered and
another client's stop is confirmed. Run must stay off. In the control it does not stall.
"""

import asyncio
import signal

from scada_plant import Gateway, Plant, controller, expose, give_up, run, verdict

PROGRAM = """PROGRAM P VAR Run, Halt, Seen : BOOL; END_VAR Seen := Halt; END_PROGRAM
CONFIGURATION C TASK T(INTERVAL := T#500ms); PROGRAM Main WITH T : P; END_CONFIGURATION
"""
BODY = (controller(period="100ms") + expose("k0.Run", writable=True, stop_value=False)
        + expose("k0.Halt", writable=True, momentary=True, stop_value=True))


async def main(vplc, control):
    with Plant(vplc, BODY, {"p.st": PROGRAM}) as plant:
        plant.up()
        client = await (await Gateway(plant).start()).connect()
        await asyncio.sleep(1.5)
        for _ in range(3):
            plant.call("a", "PUT", "k0/tags/Run", "TRUE")
            writes = [client.get_node("ns=2;s=k0." + tag).write_value(True)
                      for tag in ("Halt", "Run")]
            sent = asyncio.gather(*writes, return_exceptions=True)
            await asyncio.sleep(0.06)
            control or plant.procs["opcua"].send_signal(signal.SIGSTOP)
            await asyncio.sleep(1)
            plant.call("a", "PUT", "k0/tags/Run", "FALSE")[0] == 200 or give_up("no stop")
            plant.procs["opcua"].send_signal(signal.SIGCONT)
            await sent
            if plant.read("a", "Run") == ["TRUE"]:
                return verdict(False, "Run to stay off", "it on")
        return verdict(True, "Run to stay off", "that")


run(main, opcua=True)
