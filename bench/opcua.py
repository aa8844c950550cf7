"""Subscribes to many tags through vplc-opcua, with asyncua, and checks every value that comes.

Run scripts/install-opcua-tests, and then this file with .cache/asyncua/bin/python.
"""

import argparse
import asyncio
import copy
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from asyncua import ua  # type: ignore[import]
from plant import BUILD

sys.path.append(str(BUILD.parent / "tests" / "opcua"))
from instance import Instance, node_id  # noqa: E402

VPLC = str(BUILD / "vplc")
HOSTS = [f"127.0.77.{each}:4100" for each in (1, 2, 3)]
# A value's last five digits are its index, so that one at a wrong node shows.
STEP = 100_000
# Of a status, such as the mark of a queue that has overflowed.
INFO_BITS = 0xFFFF
PATIENCE_SECONDS = 60
MOST_IN_A_READ = 100_000
PROGRAM = """PROGRAM Main
VAR Value : ARRAY[1..{size}] OF DINT; Scans : DINT; Place : DINT; Setpoint : DINT; END_VAR
    Scans := Scans + 1;
    FOR Place := 1 TO {size} DO
        Value[Place] := Place + SEL(Place > {changing}, Scans * {step}, 0);
    END_FOR;
END_PROGRAM
"""


@dataclass
class Tally:
    """Of the changes whose scans ran between two times."""

    begin: float
    end: float
    ages: list[float] = field(default_factory=list)
    wrong: int = 0
    not_good: Counter[str] = field(default_factory=Counter)
    missing: int = 0
    last: dict[str, int] = field(default_factory=dict)

    def note(self, name: str, data: Any) -> None:
        if not data.StatusCode.is_good():
            self.not_good[ua.StatusCode(data.StatusCode.value & ~INFO_BITS).name] += 1
            return
        value, sampled = data.Value.Value, data.SourceTimestamp.timestamp()
        self.wrong += not name.endswith(f"[{value % STEP}]") or value < self.last.get(name, 0)
        self.last[name] = value
        if self.begin <= sampled < self.end:
            self.ages.append(time.time() - sampled)


def write_plant(folder: Path, options: argparse.Namespace) -> list[str]:
    size = options.items // options.controllers
    program = PROGRAM.format(size=size, changing=round(size * options.changing), step=STEP)
    (folder / "main.st").write_text(program)
    controllers = [f"c{each}" for each in range(options.controllers)]
    names = [f"{each}.Value[{at + 1}]" for each in controllers for at in range(size)]
    tables = [f'[[host]]\nname = "h{at}"\naddress = "{each}"' for at, each in enumerate(HOSTS)]
    tables += [f'[[controller]]\nname = "{each}"\nprogram = "main.st"\nperiod = "20ms"'
               for each in controllers]
    tables += [f"[[expose]]\ntag = {json.dumps(names)}",
               '[[expose]]\ntag = "c0.Setpoint"\nwritable = true\n']
    (folder / "plant.toml").write_text("\n".join(tables))
    subprocess.run([VPLC, "check", folder / "plant.toml"], stdout=subprocess.DEVNULL, check=True)
    return names


async def session_with(server: Instance) -> Any:
    return await server.connect((server.site / "keys" / "operate.token").read_text())


async def subscribe(server: Instance, names: list[str], sampling: int, tally: Tally) -> Tally:
    def take(result: Any) -> None:
        for notification in result.NotificationMessage.NotificationData:
            for item in notification.MonitoredItems:
                tally.note(names[item.ClientHandle], item.Value)

    client = await session_with(server)
    terms = ua.CreateSubscriptionParameters(100, 3000, 10, 0, True)
    subscription = await client.uaclient.create_subscription(terms, take)
    items = [ua.MonitoredItemCreateRequest(
        ua.ReadValueId(node_id(name), ua.AttributeIds.Value), ua.MonitoringMode.Reporting,
        ua.MonitoringParameters(handle, sampling, QueueSize=2))
        for handle, name in enumerate(names)]
    await client.uaclient.create_monitored_items(ua.CreateMonitoredItemsParameters(
        subscription.SubscriptionId, ua.TimestampsToReturn.Source, items))
    await asyncio.sleep(tally.end + 2 - time.time())
    # On a starved machine, a client may have subscribed only after the end.
    deadline = time.monotonic() + PATIENCE_SECONDS
    while len(tally.last) < len(names) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    tally.missing = len(names) - len(tally.last)
    client.disconnect_socket()
    return tally


def subscribe_in_process(*terms: Any) -> Tally:
    return asyncio.run(subscribe(*terms))


async def time_calls(server: Instance, names: list[str]) -> str:
    client = await session_with(server)
    setpoint = client.get_node(node_id("c0.Setpoint"))
    began = time.monotonic()
    for value in range(50):
        await setpoint.write_value(value, ua.VariantType.Int32)
    written = time.monotonic()
    await client.read_values([client.get_node(node_id(name)) for name in names[:MOST_IN_A_READ]])
    read = time.monotonic()
    await client.disconnect()
    return f"write {(written - began) * 20:.0f} ms, largest read {(read - written) * 1000:.0f} ms"


def use_at(moment: float, pid: int) -> tuple[float, float]:
    """The seconds of CPU that a process has had by then, and its MB of memory."""
    time.sleep(max(0, moment - time.time()))
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return ((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
            int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 1e6)


def measure(server: Instance, pid: int, names: list[str], options: argparse.Namespace) -> str:
    calls = asyncio.run(time_calls(server, names))
    begin = time.time() + 5 + len(names) / 3000
    blank = Tally(begin, begin + options.seconds)
    with ProcessPoolExecutor(options.clients) as pool:
        parts = [pool.submit(subscribe_in_process, server, names[each::options.clients],
                             options.sampling, blank) for each in range(options.clients)]
        (before, _), (after, memory) = use_at(blank.begin, pid), use_at(blank.end, pid)
        tallies = [each.result() for each in parts]
    ages = [age * 1000 for each in tallies for age in each.ages]
    not_good = sum((each.not_good for each in tallies), Counter[str]())
    percentiles = statistics.quantiles(ages, n=100)
    return (f"{len(ages) / options.seconds:.0f} of {len(names) * options.changing * 10:.0f} changes"
            f" a second, {sum(each.wrong for each in tallies)} wrong,"
            f" {sum(each.missing for each in tallies)} missing,"
            f" {dict(not_good) or 0} not good, age {percentiles[49]:.0f} ms"
            f" (99%: {percentiles[98]:.0f}), {(after - before) / options.seconds:.2f} cores,"
            f" {memory:.0f} MB, {calls}")


def run(folder: Path, options: argparse.Namespace) -> str:
    names = write_plant(folder, options)
    plant = subprocess.Popen([VPLC, "up", folder / "plant.toml"], stdout=subprocess.DEVNULL)
    try:
        time.sleep(8)
        server = Instance(folder, "127.0.77.10:4840", HOSTS)
        asyncio.run(server.trust_client())
        with copy.copy(server) as running:
            began = time.monotonic()
            pid = running.start().pid
            while not server.has_said("it sends the values"):
                if time.monotonic() - began > 120:
                    raise TimeoutError(server.log.read_text())
                time.sleep(0.1)
            start = time.monotonic() - began
            time.sleep(2)
            return f"{measure(server, pid, names, options)}, start {start:.1f} s"
    finally:
        plant.send_signal(signal.SIGINT)
        plant.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=10_000)
    parser.add_argument("--controllers", type=int, default=20)
    parser.add_argument("--changing", type=float, default=1, help="share that each scan changes")
    parser.add_argument("--sampling", type=int, default=100, help="each item's interval, in ms")
    parser.add_argument("--clients", type=int, default=10,
                        help="processes that share the items, since one asyncua is too slow")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.runs):
        with tempfile.TemporaryDirectory() as folder:
            print(run(Path(folder), options), flush=True)


if __name__ == "__main__":
    main()
