"""Runs a plant under faults and clients, and judges it from outside. See docs/promises.md.

Exit status: 0 nothing found, 3 only findings that a slow machine can cause, 1 a broken promise.
"""

import argparse
import collections
import contextlib
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback

import changes
import checks
import faults
import operations
import record
from clients import Clients, await_clients
from plant import LEDGERS, Plant, Stuck, write_description

SMALL = ["--hosts", "5", "--controllers", "2ms=4,10ms=2", "--couplers", "4", "--segment", "3",
         "--stretch", "25"]
MEDIUM = ["--hosts", "9", "--controllers", "2ms=19,10ms=23,100ms=14", "--stretch", "25"]
PLANTS = {"ledgers": (None, "100ms"), "small": (SMALL, "50ms"), "medium": (MEDIUM, "50ms"),
          "full": ([], "10ms")}

ONE_FAULT_IN_A_CHANGE = ("troubled_drain", "deploy", "rollback", *operations.KINDS)

Audit = collections.namedtuple("Audit", "histories findings faults answers")


@contextlib.contextmanager
def noted(findings):
    """Whatever cuts a stage short, all that was seen until then is still judged."""
    try:
        yield
    except (Stuck, subprocess.TimeoutExpired) as error:
        findings.append(record.Finding("stuck", str(error)))
    except KeyboardInterrupt:
        findings.append(record.Finding("unfinished", "the audit was told to stop"))
    except Exception:
        findings.append(record.Finding("unfinished", traceback.format_exc()))


def audit(folder, kinds, seed, watched=12, record_limit_mb=8192):
    """Runs the plant that `write_description` has put in the folder."""
    with Plant(folder) as plant:
        others = [name for name in plant.controllers if name not in LEDGERS]
        names = [*LEDGERS, *random.Random(seed).sample(others, min(watched, len(others)))]
        histories = {name: record.History(plant.controllers[name]) for name in names}
        plant.up(record_limit_mb)
        with Clients(plant, histories, seed) as clients:
            injector = operations.Operations(plant, histories, seed, clients)
            with noted(injector.findings):
                for kind in kinds:
                    await_clients(histories)
                    injector.inject(kind)
                await_clients(histories)
        with noted(injector.findings):
            plant.down()
        findings = injector.findings + clients.findings
        print(f"Judging {len(histories)} controllers.", flush=True)
        for name, history in histories.items():
            with noted(findings):
                history.events = plant.trace(name)
            history.events_complete = not (folder / "record" / "cut-short.txt").exists()
            if not (checks.applied(history) and history.reads and history.writes):
                findings.append(record.Finding("no_evidence", name))
            findings += [f._replace(text=f"{name}: {f.text}") for f in checks.check(history)]
    return Audit(histories, findings, injector.log, clients.answers)


def late_outputs(result):
    """Gaps over two periods that one fault caused. Only a quiet machine can be held to this."""
    kinds = faults.SINGLE + faults.SINGLE_NETWORK + ONE_FAULT_IN_A_CHANGE
    for name, history in result.histories.items():
        gaps = [] if history.controller.needs_standby else list(checks.long_gaps(history))
        for fault in (fault for fault in result.faults if fault.kind in kinds):
            if begun := [periods for start, periods in gaps if fault.start <= start <= fault.end]:
                text = f"{name}: {max(begun):.2f} periods in {fault}"
                yield record.Finding("gap", text, late=True)


def report(result, findings):
    histories = result.histories.values()
    print(
        f"{len(result.faults)} faults. Checked on {len(histories)} controllers: "
        f"{sum(len(each.events) for each in histories)} coupler events, "
        f"{sum(len(each.reads) for each in histories)} reads, "
        f"{sum(len(each.writes) for each in histories)} writes and restores, "
        f"{sum(len(each.backups) for each in histories)} backups. HTTP: {dict(result.answers)}"
    )
    if not all(each.events_complete for each in histories):
        end = max(event.time for each in histories for event in each.events)
        covered = sum(fault.end < end for fault in result.faults)
        print(f"The recording filled after {covered} faults. Then only clients were judged.")
    for kind, count in collections.Counter(finding.kind for finding in findings).items():
        print(f"FOUND {kind}, {count} times")
        for finding in [finding for finding in findings if finding.kind == kind][:4]:
            print(f"  {finding.text}")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.set_defaults(size="small")
    sizes = {"ledgers": "only the ledgers", "medium": "a tenth of the reference load, stretched",
             "full": "the reference load"}
    for size, text in sizes.items():
        parser.add_argument(f"--{size}", dest="size", action="store_const", const=size, help=text)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=20, help="how many to inject")
    parser.add_argument("--kinds", help="draw only from these, such as kill,freeze")
    parser.add_argument("--network", action="store_true", help="also cut links: needs root and nft")
    parser.add_argument("--watched", type=int, default=12, help="generated controllers to judge")
    parser.add_argument("--record-limit", type=int, default=8192, metavar="MB")
    parser.add_argument("--inside-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    known = faults.SINGLE + faults.SEVERE + changes.KINDS + operations.KINDS
    if options.network:
        known += faults.SINGLE_NETWORK + faults.SEVERE_NETWORK + changes.NETWORK_KINDS
    options.kinds = options.kinds.split(",") if options.kinds else known
    if not set(options.kinds) <= set(known):
        parser.error(f"the kinds are {', '.join(known)}, and more with --network")
    return options


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.stdout.reconfigure(line_buffering=True)
    if options.network and not options.inside_namespace:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside-namespace"])
    if options.network:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    draw, kinds = random.Random(options.seed), []
    while len(kinds) < options.faults:
        kinds += draw.sample(options.kinds, len(options.kinds))
    folder = pathlib.Path(tempfile.mkdtemp(prefix="vplc-audit-"))
    print(f"The plant, its logs and its recording are in {folder}, and stay if anything is found.")
    write_description(folder, *PLANTS[options.size])
    kinds = kinds[:options.faults]
    result = audit(folder, kinds, options.seed, options.watched, options.record_limit)
    findings = [*result.findings, *late_outputs(result)]
    report(result, findings)
    if not findings:
        shutil.rmtree(folder)
        print("Verdict: nothing was found.")
        return 0
    if all(finding.late for finding in findings):
        print("Verdict: only findings that a slow machine can cause.")
        return 3
    print("Verdict: failed.")
    return 1


if __name__ == "__main__":
    sys.exit(main())
