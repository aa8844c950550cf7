"""Offline runs, and three hosts with a simulated field on loopback."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from own_network import enter_own_network

enter_own_network()


CONTROL = "--control" in sys.argv
VERBOSE = bool(os.environ.get("VERBOSE"))


class NotSetUp(Exception):
    pass


def vplc():
    return os.path.abspath(sys.argv[1])


def need(condition, what):
    if not condition:
        raise NotSetUp(what)
    return condition


def wait(condition, seconds=20):
    end = time.monotonic() + seconds
    while True:
        found = condition()
        if found or time.monotonic() > end:
            return found
        time.sleep(0.1)


def number(text):
    try:
        return float(text)
    except ValueError:
        return text


class Plant:
    """One controller, `line`. `more` has further lines of its table, and `tail` further tables."""

    def __init__(self, files, more="", period="20ms", couplers='["8/8"]', tail="", watchdog="2s"):
        self.dir = tempfile.mkdtemp(prefix="vplc-motion-")
        self.file, self.procs = self.dir + "/plant.toml", {}
        self.period, self.tail, self.more, self.couplers, self.watchdog = (
            period,
            tail,
            more,
            couplers,
            watchdog,
        )
        self.edit(files)

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        self.kill(*self.procs)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def put(self, name, text):
        with open(f"{self.dir}/{name}", "w") as file:
            file.write(text)

    def edit(self, files):
        files = {"line.st": files} if isinstance(files, str) else files
        for name, text in files.items():
            self.put(name, text)
        hosts = "".join(
            f'[[host]]\nname = "{name}"\naddress = "127.0.7.{11 + at}:4100"\n'
            for at, name in enumerate("abc")
        )
        self.put(
            "plant.toml",
            f'name = "works"\n{hosts}[[controller]]\nname = "line"\nperiod = "{self.period}"\n'
            f'watchdog = "{self.watchdog}"\nprogram = {json.dumps(list(files))}\n{self.more}\n'
            f'[[controller.segment]]\naddress = "127.0.7.100:4200"\ncouplers = {self.couplers}\n'
            + self.tail,
        )

    def run(self, verb, *words, timeout=70):
        done = subprocess.run(
            [vplc(), verb, self.file, *map(str, words)],
            text=True,
            errors="replace",
            timeout=timeout,
            cwd=self.dir,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        done.text = done.stdout.strip()
        if VERBOSE and "--json" not in words and verb != "format":
            print(
                "$ vplc",
                verb,
                *words,
                "->",
                done.returncode,
                "\n   ",
                done.text[:1500].replace("\n", "\n    "),
                flush=True,
            )
        return done

    def must(self, verb, *words, **options):
        done = self.run(verb, *words, **options)
        need(done.returncode == 0, f"vplc {verb} {words}: {done.text}")
        return done.text

    def spawn(self, verb, name):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(
                [vplc(), verb, self.file, name], stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )

    def start(self, hosts="abc"):
        for name in hosts:
            self.spawn("host", name)

    def up(self, state="protected"):
        self.checked = self.must("check")
        for name in "abc":
            self.must("format", name)
        self.spawn("field", "field")
        self.start()
        self.await_state(state)

    def kill(self, *names):
        for name in names:
            self.procs[name].send_signal(signal.SIGSTOP)
        for name in names:
            self.procs[name].kill()
        for name in names:
            self.procs.pop(name).wait()

    def whole_status(self):
        text = self.run("status", "--json").stdout
        try:
            return json.JSONDecoder().raw_decode(text[text.index("{"):])[0]
        except ValueError:
            return {}

    def status(self):
        return (self.whole_status().get("controllers") or [{}])[0]

    def alarms(self):
        return self.whole_status().get("alarms") or []

    def state(self):
        return self.status().get("state")

    def await_state(self, states, seconds=40):
        need(
            wait(lambda: self.state() in states.split(), seconds), f"not {states}: {self.status()}"
        )

    def read(self, *tags):
        values = [number(self.must("read", "line", tag).splitlines()[-1]) for tag in tags]
        return values[0] if len(tags) == 1 else values

    def write(self, tag, value):
        self.must("write", "line", tag, value)

    def deploy(self, files, *words):
        self.edit(files)
        return self.run("deploy", *words)


def main(test):
    """`test` gives whether the behaviour was right, what was expected, and what it got."""
    try:
        right, expected, got = test()
    except NotSetUp as error:
        print("could not set up:", " ".join(str(error).split()))
        sys.exit(2)
    except Exception:
        print("could not set up:", " ".join(traceback.format_exc().split()))
        sys.exit(2)
    print(f"expected {expected}; got {' '.join(str(got).split())}")
    sys.exit(0 if right else 1)


# Logix


def tag(name, kind):
    base, _, length = kind.rstrip("]").partition("[")
    return f'<Tag Name="{name}" TagType="Base" DataType="{base}"' + (
        f' Dimensions="{length}"/>' if length else "/>"
    )


def tags(text):
    """`text` is such as "a,b:DINT c:CAM[4]"."""
    return "".join(
        tag(name, each.split(":")[1])
        for each in text.split()
        for name in each.split(":")[0].split(",")
    )
