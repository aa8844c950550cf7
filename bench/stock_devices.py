#!/usr/bin/python3
"""What other people's Modbus devices see of the hosts that drive them. It needs root.

`faults` strikes the primary at random phases, and judges by the logs of a pymodbus and a libmodbus
device. `cables` gives those two addresses, and unplugs each in turn. `losses` has the primary lose
a share of its packets. For many devices, or their cost, drill a plant from
`vplc generate --io modbus`.
"""

import argparse
import bisect
import importlib
import itertools
import pathlib
import random
import statistics
import sys
import time
from typing import Any

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "tests" / "e2e"))
rig = importlib.import_module("stock_line")

FAULTS = ("dead", "frozen", "frozen_in_a_write", "cut_from_hosts", "cut_from_devices", "drained")
CABLE_FAULTS = ("first_cable_out", "second_cable_out")
LOSSES = ("hard_of_hearing", "hardly_heard", "losing_answers", "losing_requests")
Log = list[dict[str, Any]]


def longest_gap(log: Log, start: float, end: float) -> float:
    times = [each["time"] for each in log]
    inside = times[max(bisect.bisect(times, start) - 1, 0):bisect.bisect(times, end)]
    return float(max(after - before for before, after in itertools.pairwise([*inside, end])))


def inject_faults(line: Any, options: argparse.Namespace) -> bool:
    line.has_second_addresses = options.what == "cables"
    faults = options.only or {"faults": FAULTS, "cables": CABLE_FAULTS, "losses": LOSSES}[
        options.what]
    line.setUp()
    line.reset_motor()
    dice = random.Random(options.seed)
    period = line.period_ms / 1000
    spans: dict[str, list[tuple[float, float]]] = {name: [] for name in ("none", *faults)}
    for name in itertools.islice(itertools.cycle(faults), options.count):
        line.wait_until_whole()
        victim = line.primary_of("line", seat=0)
        if line.status_of("line").get("locked_couplers"):
            line.reset_motor()
        quiet = time.monotonic()
        time.sleep(dice.uniform(10, 20) * period)
        start = time.monotonic()
        with getattr(line, name)(victim):
            time.sleep(dice.uniform(3 if name.startswith("frozen") else 10, 20) * period)
            if name in LOSSES:
                time.sleep(options.seconds)
        time.sleep(5 * period)
        spans["none"].append((quiet, start))
        spans[name].append((start, time.monotonic()))
    logs = {device: read() for device, read in line.logs.items()}
    print("fault              count  device  median gap  longest  over 3 periods")
    for (name, times), device in itertools.product(spans.items(), logs):
        gaps = [longest_gap(logs[device], *span) / period for span in times] or [0]
        print(f"{name:18} {len(times):5}  {device:6}  {statistics.median(gaps):10.2f}  "
              f"{max(gaps):7.2f}  {sum(gap > 3 for gap in gaps):14}")
    is_sound = True
    for device, log in logs.items():
        found = rig.disorder_in(log)
        longest = longest_gap(log, spans["none"][0][0], log[-1]["time"]) / period
        print(f"{device}: {len(log)} values, longest gap {longest:.2f}, {len(found)} out of order "
              "or safe", *found, sep="\n  ")
        is_sound = is_sound and not found
    return is_sound


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("faults", "cables", "losses"))
    parser.add_argument("count", type=int, help="of faults")
    parser.add_argument("--only", choices=FAULTS + LOSSES, action="append", help="of the faults")
    parser.add_argument("--period-ms", type=int, default=10)
    parser.add_argument("--watchdog-periods", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=10, help="of each loss")
    parser.add_argument("--loss-percent", type=int, default=80)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    line = rig.StockLine()
    # Real devices share neither a CPU nor a disk with anything else.
    line.device_wrapper, line.device_log_folder = ("chrt", "--fifo", "20"), "/dev/shm"
    line.period_ms, line.loss_percent = options.period_ms, options.loss_percent
    line.watchdog_ms = options.watchdog_periods * options.period_ms
    try:
        return 0 if inject_faults(line, options) else 1
    finally:
        line.doCleanups()


if __name__ == "__main__":
    sys.exit(main())
