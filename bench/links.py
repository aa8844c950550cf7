#!/usr/bin/env python3
"""Drills a ring of controllers that each send one variable to the next, and prints a link's cost.

    bench/links.py [--period 2ms] [--duration 3s] [VARIANT...]

Every controller has one link in and one out, so a scan's cost less that with no link is a link's.
"""

import argparse
import json
import os
import pathlib
import subprocess
import tempfile

VPLC = os.environ.get("VPLC", str(pathlib.Path(__file__).parents[1] / "build" / "vplc"))
HOSTS, CONTROLLERS = 3, 12
PROGRAM = """PROGRAM Ring
VAR
    Lamp AT %QB0 : BYTE;
    Flag, FlagHeard, Valid : BOOL;
    Flags, FlagsHeard : ARRAY[0..99] OF BOOL;
    Recipe, RecipeHeard : ARRAY[0..16383] OF UDINT;
    Scans : UDINT;
    Index : DINT;
END_VAR
    Scans := Scans + 1;
    Lamp := BOOL_TO_BYTE(Valid);
    {change}
END_PROGRAM
"""
REWRITE = """IF Scans MOD 50 = 0 THEN
        FOR Index := 0 TO 16383 DO Recipe[Index] := Scans * 1664525 + DINT_TO_UDINT(Index); END_FOR;
    END_IF;"""
PART = "FOR Index := 0 TO 1023 DO Recipe[Index] := Recipe[Index] + 16#01010101; END_FOR;"
# The variable that is linked, if any, and what each scan does.
VARIANTS = {
    "no-link": ("", ""),
    "bool-still": ("Flag", ""),
    "bool-changing": ("Flag", "Flag := NOT Flag;"),
    "100-bools": ("Flags", "Flags[Scans MOD 100] := NOT Flags[Scans MOD 100];"),
    "64kb-still": ("Recipe", ""),
    "64kb-one-word": ("Recipe", "Recipe[Scans MOD 16384] := Scans;"),
    "no-link-4kb": ("", PART),
    "64kb-4kb": ("Recipe", PART),
    "no-link-rewritten": ("", REWRITE),
    "64kb-rewritten": ("Recipe", REWRITE),
}


def description(period: str, variable: str) -> str:
    text = "".join(
        f'[[host]]\nname = "h{i}"\naddress = "127.0.3.{i + 1}:4100"\n' for i in range(HOSTS)
    )
    for i in range(CONTROLLERS):
        text += f'[[controller]]\nname = "c{i}"\nperiod = "{period}"\nprogram = "ring.st"\n'
        text += f'segment = [{{ address = "127.0.3.20:{4200 + i}", couplers = "1/1" }}]\n'
        parts = [f"[{index}]" for index in range(100)] if variable == "Flags" else [""]
        for part in parts if variable else []:
            text += f'[[link]]\nfrom = "c{i}.{variable}{part}"\nvalid = "Valid"\n'
            text += f'to = "c{(i + 1) % CONTROLLERS}.{variable}Heard{part}"\n'
    return text


def measure(variant: str, period: str, duration: str, folder: pathlib.Path) -> str:
    variable, change = VARIANTS[variant]
    plant, file = folder / "plant.toml", folder / "report.json"
    (folder / "ring.st").write_text(PROGRAM.format(change=change))
    plant.write_text(description(period, variable))
    words = [VPLC, "drill", str(plant), "--duration", duration, "--report", str(file)]
    subprocess.run(words, stdout=subprocess.DEVNULL, check=False)
    report = json.loads(file.read_text())
    cost = report["periods"][0]
    return (
        f"{variant:18} {report['verdict']:7} {cost['overhead_us']:8.1f}"
        f" {cost['overhead_own_us']:8.1f}"
        f" {cost['datagrams_sent_per_scan']:9.2f} {cost['bytes_sent_per_scan']:7.0f}"
        f" {3 * report['link_age_max']:13.2f} {report['link_lapses']:6}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="*", help=", ".join(VARIANTS))
    parser.add_argument("--period", default="2ms")
    parser.add_argument("--duration", default="3s")
    arguments = parser.parse_args()
    print("variant            verdict overhead   own us datagrams   bytes oldest/period lapses")
    for variant in arguments.variants or VARIANTS:
        with tempfile.TemporaryDirectory() as folder:
            print(measure(variant, arguments.period, arguments.duration, pathlib.Path(folder)))


if __name__ == "__main__":
    main()
