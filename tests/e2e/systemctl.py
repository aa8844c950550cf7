#!/usr/bin/python3
"""Stands in for systemctl on a machine of three_machines.py, where no systemd runs.

The real one enables and masks. This starts a service as its unit's files say, but with none of
their sandbox, and never again. It applies no sysctl, since most are the whole machine's.
"""

import contextlib
import os
import pathlib
import re
import resource
import shlex
import shutil
import signal
import subprocess
import sys

FOLDERS = ("/usr/local/lib/systemd/system", "/lib/systemd/system")


def settings_in(files):
    found = {}
    for file in filter(pathlib.Path.exists, files):
        for key, value in re.findall(r"(?m)^(\w+)=(.*)$", file.read_text().replace("\\\n", " ")):
            found.setdefault(key, []).extend(shlex.split(value))
    return found


def start(name):
    template = re.sub(r"@.*\.", "@.", name)
    unit = settings_in([*(pathlib.Path(folder, template) for folder in FOLDERS),
                        *sorted(pathlib.Path(f"/etc/systemd/system/{name}.d").glob("*.conf"))])
    variables = dict(each.split("=", 1) for each in unit.get("Environment", []))
    files = [pathlib.Path(file.lstrip("-")) for file in unit.get("EnvironmentFile", [])]
    variables |= {key: " ".join(words) for key, words in settings_in(files).items()}
    os.environ.update(variables)
    instance = name.removesuffix(".service").partition("@")[2]
    words = [os.path.expandvars(word).replace("%i", instance) for word in unit["ExecStart"]]

    (user,) = unit.get("User", ["root"])
    for folder in unit.get("StateDirectory", []):
        os.makedirs(f"/var/lib/{folder}", int(unit["StateDirectoryMode"][0], 8), exist_ok=True)
        shutil.chown(f"/var/lib/{folder}", user, user)
    if "CPUAffinity" in unit:
        os.sched_setaffinity(0, map(int, unit["CPUAffinity"]))
    os.nice(int(unit.get("Nice", [0])[0]))
    for limit in unit.get("LimitRTPRIO", []):
        with contextlib.suppress(ValueError):
            resource.setrlimit(resource.RLIMIT_RTPRIO, (int(limit),) * 2)
    rights = ",".join(["-all", *(f"+{each[4:].lower()}"
                                 for each in unit.get("AmbientCapabilities", []))])
    with open(f"/media/logs/{os.uname().nodename}-{name}.log", "a") as log:
        process = subprocess.Popen(
            ["setpriv", "--reuid", user, "--regid", user, "--clear-groups", "--inh-caps", rights,
             "--ambient-caps", rights, *filter(None, words)],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True)
    return process.pid


def stop(name):
    note = pathlib.Path(f"/run/{name}.pid")
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        pid = int(note.read_text())
        note.unlink()
        os.kill(pid, signal.SIGTERM)
        subprocess.run(f"while grep -qs '^State:.[^Z]' /proc/{pid}/task/*/status;"
                       "do sleep 0.05; done", shell=True, check=True)


def main(verb, *words):
    if verb in ("enable", "mask"):
        subprocess.run(["/bin/systemctl", "--root=/", "--quiet", verb, words[-1]], check=True)
    elif verb == "stop":
        stop(*words)
    else:
        assert [verb, *words] in (["daemon-reload"], ["restart", "systemd-sysctl.service"])
    if "--now" in words and not (note := pathlib.Path(f"/run/{words[-1]}.pid")).exists():
        note.write_text(str(start(words[-1])))


main(*sys.argv[1:])
