#!/usr/bin/python3
"""Changes all periods again and again, and gives each deploy one random fault.

Run it in a network namespace of its own, since it cuts hosts off with nft. Exit status 1 if a
deploy does not finish when it is repeated, or if any controller begins a new run.
"""

import argparse
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from renewal import BUILD, RUN_EPOCHS, Failure, Site

FAULTS = ("kill", "freeze", "freeze field", "cut", "cut datagrams", "cut all datagrams", "stop",
          "kill deploy")


@contextmanager
def fault(site: Site, kind: str, chance: random.Random) -> Iterator[None]:
    host = chance.choice(site.hosts)
    if kind == "kill":
        site.end([host], signal.SIGKILL)
        yield
        site.start_host(host)
    elif kind.startswith("freeze"):
        process = site.processes[host if kind == "freeze" else site.fields[0]]
        process.send_signal(signal.SIGSTOP)
        yield
        process.send_signal(signal.SIGCONT)
    elif kind.startswith("cut"):
        (ip,) = re.findall(rf'name = "{host}"\n(?:.+\n)*?address = "([\d.]+)', site.whole)
        only = "" if kind == "cut" else "meta l4proto udp"
        ends = [""] if "all" in kind else [f"ip saddr {ip}", f"ip daddr {ip}"]
        rules = "".join(f"{end} {only} drop;" for end in ends)
        table = f"table ip cut {{ chain in {{ type filter hook input priority 0; {rules} }}; }}"
        subprocess.run(["nft", table], check=True)
        yield
        subprocess.run(["nft", "delete table ip cut"], check=True)
    elif kind == "stop":
        name = chance.choice(site.status()["controllers"])["name"]
        site.insist("stop", name)
        yield
        site.insist("start", name)
    else:
        yield
        site.processes["deploy"].kill()


def break_a_deploy(site: Site, chance: random.Random) -> str:
    periods = site.draw_periods(chance)
    kind = chance.choice(FAULTS)
    begins_first = chance.random() < 0.5
    if begins_first:
        site.start("deploy", "deploy")
        time.sleep(chance.uniform(0, 0.5))
    with fault(site, kind, chance):
        if not begins_first:
            time.sleep(chance.uniform(0, 1.5))
            site.start("deploy", "deploy")
        time.sleep(chance.uniform(0, 2))
    status = site.processes.pop("deploy").wait()
    site.finish_with(periods)
    for each in site.status()["controllers"]:
        if each["epoch"] > RUN_EPOCHS:
            raise Failure(f"{each['name']} began a new run after: {kind}")
    return f"{kind}: exit status {status}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--deploys", type=int, default=40)
    parser.add_argument("--controllers", default="100ms=3,200ms=3", help="as for vplc generate")
    parser.add_argument("--interlocks", action="store_true", help="as for vplc generate")
    parser.add_argument("--seed", type=int, default=random.randrange(1, 1000))
    parser.add_argument("--vplc", default=str(BUILD / "vplc"))
    parser.add_argument("--keep", type=Path, help="a new folder to keep the plant and its logs in")
    parser.set_defaults(hosts=3, io="couplers")
    options = parser.parse_args()
    print("seed", options.seed)
    chance = random.Random(options.seed)
    with (
        tempfile.TemporaryDirectory() as folder,
        tempfile.TemporaryDirectory(dir="/dev/shm") as rings,
    ):
        site = Site(options.keep or Path(folder), rings, options)
        try:
            site.begin()
            for _ in range(options.deploys):
                print(break_a_deploy(site, chance), flush=True)
        except Failure as failure:
            print(failure)
            return 1
        finally:
            site.end(list(site.processes), signal.SIGKILL)
    print("Every deploy finished with no stop")
    return 0


if __name__ == "__main__":
    sys.exit(main())
