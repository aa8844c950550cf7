#!/usr/bin/python3
"""Times SCADA's traffic at a plant's size, calm and in deaths or deploys, and checks every value.

Each value is its controller's clock at its last change, so a delay runs from that scan to the
client. A tenth of the tags change each second, and all those of a few hot controllers in each scan.
The clients are curl, mosquitto_sub and `vplc subscribe`. What they print is parsed afterwards.
"""

import argparse
import bisect
import collections
import contextlib
import datetime
import json
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from power_cut import Site

sys.path.append(str(Path(__file__).parents[1] / "tests" / "mqtt"))
from scada import Broker, Payload  # noqa: E402

NET = "127.0.78."
PERIOD_MS, CALM_MS = 100, 10_000
SECONDS_OF_A_DEATH = 5
PROGRAM = """PROGRAM Main
VAR {array} : ARRAY[0..{last}] OF DINT; Place : DINT; Scans : DINT; Now : DINT; END_VAR
VAR RETAIN Setpoint : DINT; END_VAR
    Scans := Scans + 1;
    Now := TIME_TO_DINT(TIME());
    FOR Place := Scans MOD {step} TO {last} BY {step} DO {array}[Place] := Now; END_FOR;
END_PROGRAM
"""


class Change(NamedTuple):
    came: float
    sampled: float
    controller: str
    tag: str
    value: int


def write_plant(folder: Path, options: argparse.Namespace) -> list[str]:
    size = options.tags // options.controllers
    for name, step in (("hot", 1), ("calm", CALM_MS // PERIOD_MS)):
        text = PROGRAM.format(array=options.array, last=size - 1, step=step)
        (folder / f"{name}.st").write_text(text)
    tables = [f'[[host]]\nname = "h{n}"\naddress = "{NET}{n + 10}:4100"\nrack = "r{n % 3}"'
              for n in range(options.hosts)]
    tables += [f'[[controller]]\nname = "line{n:03}-filler"\nperiod = "{PERIOD_MS}ms"\n'
               f'program = "{"hot" if n < options.hot else "calm"}.st"'
               for n in range(options.controllers)]
    patterns = [f"*.{options.array}[{place}]" for place in range(size)]
    if options.client == "mqtt":
        tables += [f'[mqtt]\nbroker = "mqtt://{NET}2"\ngroup = "bench"',
                   f"[[expose]]\ntag = {json.dumps(patterns)}"]
    (folder / "plant.toml").write_text("field = []\n" + "\n".join(tables) + "\n")
    return patterns


@contextlib.contextmanager
def printing(words: list[str]) -> Iterator[list[tuple[float, bytes]]]:
    """Runs a client, and gives its lines with the times at which they came."""
    lines: list[tuple[float, bytes]] = []
    with subprocess.Popen(words, stdout=subprocess.PIPE) as client:
        reader = threading.Thread(
            target=lambda: lines.extend((time.time(), line) for line in client.stdout or ()))
        reader.start()
        try:
            yield lines
        finally:
            client.terminate()
            reader.join()


def changes_in_json(lines: Iterator[tuple[float, bytes]]) -> Iterator[Change | None]:
    """None stands for a value that is not good."""
    for came, line in lines:
        said = json.loads(line)
        sampled = datetime.datetime.fromisoformat(said["time"]).timestamp()
        for each in said["changes"]:
            change = Change(came, sampled, said["controller"], each["tag"], each["value"])
            yield change if each["quality"] == "good" else None


def changes_in_sparkplug(lines: Iterator[tuple[float, bytes]]) -> Iterator[Change | None]:
    """A message is a line with its topic and length, and then so many bytes and a line break."""
    for came, heading in lines:
        topic, length = heading.decode().split(" ")
        payload = bytearray()
        for came, line in lines:
            payload += line
            if len(payload) > int(length):
                break
        _, _, kind, _, *device = topic.split("/")
        if kind == "DDEATH":
            yield None
        if kind in ("DBIRTH", "DDATA") and len(payload) > int(length):
            for each in Payload.FromString(bytes(payload[:-1])).metrics:
                yield Change(came, each.timestamp / 1000, device[0], each.name, each.int_value)


def summary(timed: list[tuple[float, float]], deaths: list[float]) -> str:
    """Of pairs of a beginning and a length, in seconds."""
    parts: dict[str, list[float]] = {"calm": [], "in a death": []}
    for began, length in timed:
        last = bisect.bisect(deaths, began + length) - 1
        is_near = last >= 0 and began < deaths[last] + SECONDS_OF_A_DEATH
        parts["in a death" if is_near else "calm"].append(length * 1000)
    return "; ".join(
        f"{name} " + " ".join(f"{ms[int(share * (len(ms) - 1))]:.0f}" for share in (0.5, 0.99, 1))
        + f" of {len(ms)}" for name, part in parts.items() if (ms := sorted(part)))


def judge(changes: list[Change], began: float, deaths: list[float], hot: int) -> str:
    zero: dict[str, float] = collections.defaultdict(lambda: float("inf"))
    for each in changes:
        if each.value:
            zero[each.controller] = min(zero[each.controller], each.sampled - each.value / 1000)
    last: dict[tuple[str, str], int] = {}
    timed, back, skipped = [], 0, 0
    for each in changes:
        before = last.get((each.controller, each.tag), each.value)
        last[each.controller, each.tag] = each.value
        back += each.value < before
        is_hot = int(each.controller[4:7]) < hot
        skipped += not is_hot and before > 0 and each.value - before > 1.5 * CALM_MS
        # A hot tag's client has been behind since the scan after the last that it got.
        changed = zero[each.controller] + (before + PERIOD_MS if is_hot else each.value) / 1000
        if each.value > before and changed >= began:
            timed.append((changed, each.came - changed))
    return f"{summary(timed, deaths)}; {len(last)} tags, {back} went back, {skipped} skipped"


def callers(folder: Path, options: argparse.Namespace, write: bool) -> list[list[str]]:
    """Each has one connection to the first host, and half of the calls go to hot controllers."""
    token = (folder / "keys" / "operate.token").read_text().strip()
    commands = []
    for number in range(options.callers):
        draw = random.Random(number)
        chosen = [draw.randrange(options.hot if draw.random() < 0.5 else options.controllers)
                  for _ in range(20 * options.seconds)]
        urls = folder / f"urls-{write}-{number}"
        urls.write_text("".join(
            f"url=http://{NET}10:4100/v1/controllers/line{each:03}-filler/tags/Setpoint\n"
            "output=/dev/null\n" for each in chosen))
        commands.append(["stdbuf", "-oL", "curl", "-sN", "--noproxy", "*", "-K", str(urls),
                         "-H", f"Authorization: Bearer {token}", "--rate", "10/s",
                         "-w", "%{http_code} %{time_total}\n", *["-X", "PUT", "-d", "7"] * write])
    return commands


def subscriber(site: Site, patterns: list[str], client: str) -> list[str]:
    if client == "mqtt":
        return ["mosquitto_sub", "-h", NET + "2", "-t", "spBv1.0/#", "-F", r"%t %l\n%p"]
    if client == "command":
        return [site.vplc, "subscribe", str(site.file), *patterns, "--json"]
    names = site.file.with_name("names")
    names.write_text("".join(name + pattern[1:] + "\n" for name in site.names("controller")
                             for pattern in patterns))
    token = (site.file.parent / "keys" / "read.token").read_text().strip()
    return ["curl", "-sN", "--noproxy", "*", "-H", f"Authorization: Bearer {token}",
            "--data-binary", f"@{names}", f"http://{NET}10:4100/v1/changes"]


def use_of(site: Site) -> list[tuple[float, int]]:
    """Each host's seconds of CPU, and its peak of memory in MB."""
    folders = [Path(f"/proc/{each.pid}") for each in site.processes]
    return [(sum(map(int, (each / "stat").read_text().rpartition(")")[2].split()[11:13])) / 100,
             int(re.findall(r"VmHWM:\s+(\d+)", (each / "status").read_text())[0]) >> 10)
            for each in folders]


def victim_of(site: Site, client: str, dead: list[int]) -> int:
    """The MQTT node, which is the worst case, or else any host but the one that clients use."""
    said = re.findall(r'host="?h(\d+)"? .*node=true', site.file.with_name("errors.log").read_text())
    if client == "mqtt" and said and int(said[-1]) != 0:
        return int(said[-1])
    return random.choice([n for n in range(1, len(site.processes)) if n not in dead])


def deploy_a_period(site: Site, number: int) -> None:
    """The last controller's, so no tag changes."""
    before, key, rest = site.file.read_text().rpartition('period = "')
    site.file.write_text(f"{before}{key}{PERIOD_MS + 1 + number}{rest.lstrip('0123456789')}")
    began = time.time()
    site.command("deploy")
    print(f"A deploy took {time.time() - began:.1f} s", flush=True)


def measure(site: Site, patterns: list[str], options: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        listen = subscriber(site, patterns, options.client)
        lines = stack.enter_context(printing(listen)) if options.client == "mqtt" else []
        site.boot(["host"])
        site.await_protection(resumes=False)
        asked = time.time()
        lines = lines if options.client == "mqtt" else stack.enter_context(printing(listen))
        time.sleep(CALM_MS / 1000)
        calls = {name: [stack.enter_context(printing(words))
                        for words in callers(site.file.parent, options, name == "Writes")]
                 for name in ("Writes", "Reads")}
        began, before = time.time(), use_of(site)
        time.sleep(options.seconds / 2)
        cores = sorted((after[0] - first[0]) / (time.time() - began)
                       for first, after in zip(before, use_of(site)))
        for number in range(options.deploys):
            deploy_a_period(site, number)
            time.sleep(SECONDS_OF_A_DEATH)
        deaths: list[float] = []
        dead: list[int] = []
        for _ in range(options.kills):
            dead.append(victim_of(site, options.client, dead))
            deaths.append(time.time())
            site.processes[dead[-1]].send_signal(signal.SIGSTOP)  # Its kernel tells nobody.
            time.sleep(options.seconds / 2 / options.kills)
        memory = sorted(mb for _, mb in use_of(site))
    parse = changes_in_sparkplug if options.client == "mqtt" else changes_in_json
    told = list(parse(each for each in lines if each[1].endswith(b"\n")))
    changes = [each for each in told if each]
    first: dict[tuple[str, str], float] = {}
    for each in changes:
        first.setdefault((each.controller, each.tag), each.came - asked)
    print(f"{options.client}: {judge(changes, began, deaths, options.hot)},",
          f"{len(told) - len(changes)} not good, all came in {max(first.values()):.1f} s")
    for name, outputs in calls.items():
        answers = [(came, line.split()) for output in outputs for came, line in output]
        timed = [(came - float(took), float(took)) for came, (_, took) in answers]
        print(f"{name}: {summary(timed, deaths)};",
              f"{sum(status != b'200' for _, (status, _) in answers)} failed")
    print(f"Hosts, median and most: {cores[len(cores) // 2]:.2f} and {cores[-1]:.2f} cores,",
          f"{memory[len(memory) // 2]} and {memory[-1]} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Times are the median, 99th percentile and last, in ms.")
    parser.add_argument("client", choices=("http", "command", "mqtt"))
    for name, default in dict(tags=200_000, controllers=500, hosts=30, hot=5, seconds=40, kills=2,
                              callers=8, deploys=0).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--array", default="Measured", help="the tags' name")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        folder = Path(scratch)
        patterns = write_plant(folder, options)
        broker = Broker(folder, NET + "2", "allow_anonymous true\nmax_queued_messages 0")
        stack.callback(broker.stop)
        site = Site(folder)
        stack.callback(site.cut_the_power)
        site.prepare()
        measure(site, patterns, options)


if __name__ == "__main__":
    main()
