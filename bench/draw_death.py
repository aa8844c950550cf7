#!/usr/bin/env python3
"""Draws the outputs of a dead host's fastest controllers, as SVG, for the README.

    vplc drill plant.toml --kills 20 --record DIR --windows --report FILE
    bench/draw_death.py DIR FILE >docs/images/death.svg

It takes the kill whose longest gap is the median of all.
"""

import itertools
import json
import statistics
import sys
from pathlib import Path

from time_table import NEAR, Output, origin_of, outputs_of

PERIODS_EACH_WAY = 8
LEFT, WIDTH, TOP, ROW = 130, 560, 52, 24
BEFORE, AFTER = "#57606a", "#0969da"
Row = tuple[str, list[Output], Output, Output]


def rows_of(outputs: dict[str, list[Output]], host: str, at: float, period: float) -> list[Row]:
    """Each controller of that period which left the host, with the outputs on both sides."""
    return [(name, applied, before, after) for name, applied in sorted(outputs.items())
            if statistics.median(b.at - a.at for a, b in zip(applied, applied[1:20])) < 2 * period
            for before, after in itertools.pairwise(applied)
            if before.host == host != after.host and max(at - before.at, after.at - at) < NEAR]


def text(x: float, y: float, words: str, anchor: str = "start", colour: str = "#24292f") -> str:
    return f'<text x="{x:.0f}" y="{y}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(rows: list[Row], period: float) -> str:
    death = max(before.at for _, _, before, _ in rows)
    bottom = TOP + ROW * len(rows)

    def x_of(at: float) -> float:
        return LEFT + WIDTH * (0.5 + (at - death) / (2 * PERIODS_EACH_WAY * period))

    parts = [f'<rect width="100%" height="100%" fill="white"/><path d="M{x_of(death):.0f} 30V'
             f'{bottom}" stroke="#cf222e" stroke-dasharray="4 3"/>',
             text(x_of(death), 22, "The server's last outputs", "middle", "#cf222e"),
             text(LEFT, 40, "Outputs of its scans", colour=BEFORE),
             text(LEFT + WIDTH, 40, "Outputs of the standbys' scans", "end", AFTER),
             text(LEFT + WIDTH + 20, 40, "Gap")]
    for number, (name, applied, before, after) in enumerate(rows):
        y = TOP + ROW * number
        parts += [text(8, y + 12, name),
                  text(LEFT + WIDTH + 20, y + 12, f"{(after.at - before.at) * 1000:.1f} ms")]
        parts += [f'<rect x="{x_of(each.at) - 1.5:.1f}" y="{y}" width="3" height="16" '
                  f'fill="{BEFORE if each.host == before.host else AFTER}"/>'
                  for each in applied if abs(each.at - death) < PERIODS_EACH_WAY * period]
    parts += [text(x_of(death + step * period), bottom + 14, f"{step * period * 1e3:g} ms",
                   "middle")
              for step in range(-PERIODS_EACH_WAY, PERIODS_EACH_WAY + 1, 4)]
    return (f'<svg xmlns="http://www.w3.org/2000/svg" width="{LEFT + WIDTH + 80}" height='
            f'"{bottom + 24}" font-family="sans-serif" font-size="12">\n' + "\n".join(parts)
            + "\n</svg>")


def main(recording: str, report_file: str) -> None:
    report, outputs = json.loads(Path(report_file).read_text()), outputs_of(Path(recording))
    origin, period = origin_of(report, outputs), report["periods"][0]["period_ms"] / 1000
    kills = [rows for kill in report["kills"]
             if (rows := rows_of(outputs, kill["host"], origin + kill["time_ms"] / 1000, period))]
    kills.sort(key=lambda rows: max(after.at - before.at for _, _, before, after in rows))
    print(draw(kills[len(kills) // 2], period))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
