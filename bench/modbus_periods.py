#!/usr/bin/env python3
"""Which periods a Modbus device suits: modbus_periods.py PERIOD_MS DELAY_MS [SECONDS].

Runs the plant of tests/e2e/test_modbus.py with the default watchdog. One of its two devices takes
DELAY_MS longer over each request. Prints what each device saw.
"""

import itertools
import pathlib
import signal
import sys
import time

sys.path.append(str(pathlib.Path(__file__).parents[1] / "tests" / "e2e"))
from test_modbus import FIRST_COUNT, ModbusCase  # noqa: E402


def describe(device, start, seconds, period):
    events = [each for each in device.events() if 0 <= each["time"] - start < seconds]
    scans = {each["count"]: each["time"] for each in events if each["count"] >= FIRST_COUNT}
    gaps = [after - before for before, after in itertools.pairwise(scans.values())]
    driven = [each["count"] >= FIRST_COUNT for each in events]
    drops = sum(before and not after for before, after in itertools.pairwise(driven))
    return (
        f"{len(scans)} of {seconds / period:.0f} scans, "
        f"longest gap {max(gaps, default=0) / period:.2f} periods, went safe {drops} times"
    )


def main(period_ms, delay_ms, seconds=10):
    case = ModbusCase()
    case.timing, case.delay_ms = f'period = "{period_ms}ms"\n', delay_ms
    try:
        case.setUp()
        case.start_all()
        start = time.monotonic()
        case.first.process.send_signal(signal.SIGUSR1)
        time.sleep(seconds)
        for name, device in (("delayed", case.first), ("other", case.second)):
            print(f"{name}: {describe(device, start, seconds, period_ms / 1000)}")
    finally:
        case.doCleanups()


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
