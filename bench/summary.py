#!/usr/bin/env python3
"""Prints one drill report in a few lines."""

import json
import sys


def main(path: str, worst_gaps: int) -> None:
    with open(path, encoding="utf-8") as file:
        report = json.load(file)
    periods = report["periods"]
    for gap in periods[0]["worst_gaps"][:worst_gaps]:
        stages = ", ".join(f"{s['stage']} {s['ms']:.2f} {s['host']}" for s in gap["stages"][:3])
        print(f"  {gap['periods']:.2f} at {gap['at_s']:.3f} s {gap['fault']}: {stages}")
    gaps = "/".join(f"{period['gap_max_periods']:.2f}" for period in periods)
    ages = "/".join(f"{period['input_age_max_periods']:.2f}" for period in periods)
    seconds = report["seconds_measured"]
    print(
        f"{report['verdict']}: gap {gaps}, age {ages}, trips {report['safe_trips']},"
        f" wrong {report['wrong_outputs']}, order {report['order_violations']},"
        f" lost {report['lost_counts']}, checked {report['scans_checked']}/{report['scans']},"
        f" kills {report['kills_that_count']}, unprovoked {report['unprovoked_takeovers']},"
        f" degraded {1e6 * report['degraded_scans'] / max(report['scans'], 1):.0f} ppm,"
        f" reprotect {report['reprotect_ms_max_by_hosts']:.0f}/{report['reprotect_ms_max']:.0f} ms,"
        f" bytes {report['replication_percent_of_64kb_a_scan']:.2f}%,"
        f" host cores {report['host_cpu_seconds'] / seconds:.1f},"
        f" field cores {report['field_cpu_seconds'] / seconds:.1f},"
        f" field wait {report['field_answer_ms_max']:.1f} ms,"
        f" datagrams {report['datagrams_per_host_per_second']:.0f},"
        f" {report['host_peak_resident_mb']:.0f} MB, up {report['seconds_to_all_protected']:.1f} s"
    )


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 0)
