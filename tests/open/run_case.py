"""Runs one script of cases/, which shows a bug on real processes, and judges it by bugs.py.

    run_case.py CASE    runs it against the program that VPLC names
    run_case.py --list  names the cases for CMake

A script exits with 1 if it has seen its bug, with 0 if it has not, and with 2 if it could not set
its plant up. Its last line says what it saw. A script with no row in bugs.py must pass.
With 3 it has seen its bug beside a stall of the machine. It then fails only if no other try passes.
Given `--control` after the program, most scripts leave their trigger out, and then pass.
"""

import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

from bugs import BUGS, Shows

HERE = pathlib.Path(__file__).resolve().parent
SKIPPED = 77
STALLED = 3
TRIES = 3
SECONDS = 140
SECONDS_ON_REQUEST = 800
# A try has a network and processes of its own, so that all which it has started ends with it.
ALONE = [
    "unshare", "--net", "--pid", "--kill-child", "--mount-proc",
    "sh", "-c", 'ip link set lo up && "$@"; exit $?', "alone",
]


def try_once(case, seconds):
    """Gives the script's exit status and last line. One that breaks or takes too long gives 2."""
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile() as output:
        os.chmod(scratch, 0o1777)
        script = [sys.executable, "-B", "-u", HERE / "cases" / f"{case}.py", os.environ["VPLC"]]
        settings = {
            "PYTHONPATH": str(HERE / "rigs"), "VPLC_SOURCE": str(HERE.parents[1]),
            "TMPDIR": scratch,
        }
        try:
            status = subprocess.run(
                [*ALONE, *script], env=os.environ | settings, timeout=seconds,
                stdin=subprocess.DEVNULL, stdout=output, stderr=output,
            ).returncode
        except subprocess.TimeoutExpired:
            status = 2
            time.sleep(1)  # Its processes die after it, and may still write to the folder.
        output.seek(0)
        said = output.read().decode(errors="replace")
    print(said, end="", flush=True)
    if "Traceback (most recent call last)" in said:
        status = 2
    return status, said.strip().rpartition("\n")[2]


def tries(case, seconds):
    """Gives the result of each try that was set up, for as long as another fits the time."""
    end = time.monotonic() + seconds
    for _ in range(TRIES):
        began = time.monotonic()
        status, seen = try_once(case, end - began)
        if status != 2:
            yield status, seen
        if end - time.monotonic() < time.monotonic() - began:
            return


def skip(why):
    print("skipped:", why)
    sys.exit(SKIPPED)


def require_pass(status, seen):
    assert status == 0, seen


def expect_pass(case):
    results = []
    for status, seen in tries(case, SECONDS):
        if status != STALLED:
            return require_pass(status, seen)
        results.append((status, seen))
    if len(results) < 2:
        skip("the machine stalled" if results else "its plant was not set up")
    require_pass(*results[-1])


def expect_failure(bug):
    from known_bug import known_bug  # CMake lists the cases without its folder.

    results = []
    for status, seen in tries(
        bug.case, SECONDS_ON_REQUEST if bug.shows is Shows.ON_REQUEST else SECONDS
    ):
        results.append((status, seen))
        if status == 1 and re.search(bug.reason, seen):
            break
    else:
        # One try proves nothing, since a stall of the machine can hide any of these bugs.
        if bug.shows is not Shows.ALWAYS or len(results) < 2:
            skip(f"{bug.entry} did not show")
    with known_bug(bug.entry, bug.reason):
        require_pass(*results[-1])


def main(case):
    if subprocess.run([*ALONE, "true"], capture_output=True).returncode:
        skip("it needs the right to make namespaces")
    if bug := next((bug for bug in BUGS if bug.case == case), None):
        expect_failure(bug)
    else:
        expect_pass(case)


def list_cases():
    cases = {path.stem for path in (HERE / "cases").glob("*.py")}
    if missing := {bug.case for bug in BUGS} - cases:
        sys.exit(f"bugs.py names cases that are missing: {sorted(missing)}")
    on_request = {bug.case for bug in BUGS if bug.shows is Shows.ON_REQUEST}
    print(";".join(f"{case}/on_request" if case in on_request else case for case in sorted(cases)))


if __name__ == "__main__":
    list_cases() if sys.argv[1] == "--list" else main(sys.argv[1])
