"""A small plant on loopback with a folder for each machine, handled by an operator's commands.

It has an etcd of three members and calls to the API.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

from own_network import enter_own_network

enter_own_network()


CONTROL = "--control" in sys.argv
VERBOSE = bool(os.environ.get("VERBOSE"))
VPLC = os.path.abspath(sys.argv[1])
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def program(version=1, retained="", plain="", code="", types=""):
    return f"""{types}
PROGRAM Main
VAR
    Motor AT %QB0 : BYTE;
    Version : INT;
    {plain}
END_VAR
VAR RETAIN
    {retained}
    Scans : UDINT;
    Setpoint : DINT;
END_VAR
    Scans := Scans + 1;
    Version := {version};
    Motor := 1;
    {code}
END_PROGRAM
"""


class NotSetUp(Exception):
    pass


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
        time.sleep(0.15)


def toml(value):
    if isinstance(value, dict):
        return "{ %s }" % ", ".join(f"{key} = {toml(each)}" for key, each in value.items())
    if isinstance(value, list):
        return "[%s]" % ", ".join(map(toml, value))
    return json.dumps(value)


class Plant:
    """Each host, the field and each desk has a folder of its own, if there is an etcd."""

    def __init__(self, hosts="abc", controllers=("k0",), etcd=1, **settings):
        self.dir = tempfile.mkdtemp(prefix="vplc-tools-")
        self.procs, self.tail, self.etcd_words, self.host_env = {}, "", [], {}
        self.top = {"name": "mill"}
        if etcd:
            self.top["etcd"] = [f"http://127.0.9.{200 + at}:2379" for at in range(etcd)]
        self.hosts, self.controllers = {}, {}
        for name in hosts:
            self.add_host(name)
        for name in controllers:
            self.add_controller(name, **settings)
        self.put("p.st", program())

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        signal.signal(signal.SIGINT, lambda *_: sys.exit(2))  # Or commands may inherit SIG_IGN.
        return self

    def __exit__(self, *_):
        self.kill(*self.procs)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def add_host(self, name, **settings):
        address = "127.0.9.%d:4100" % (11 + ord(name) - ord("a"))
        self.hosts[name] = {"address": address, **settings}

    def add_controller(self, name, **settings):
        segment = {"address": "127.0.9.100:%d" % (4200 + int(name[1:])), "couplers": ["8/8"]}
        self.controllers[name] = {
            "period": "50ms",
            "watchdog": "2s",
            "program": "p.st",
            "segment": [segment],
            **settings,
        }

    def path(self, name, at="desk"):
        return f"{self.dir}/{at}/{name}"

    def put(self, name, text, at="desk"):
        os.makedirs(os.path.dirname(self.path(name, at)), exist_ok=True)
        with open(self.path(name + ".new", at), "w") as file:
            file.write(text)
        os.rename(self.path(name + ".new", at), self.path(name, at))

    def get(self, name, at="desk"):
        with open(self.path(name, at), errors="replace") as file:
            return file.read()

    def save(self, at="desk"):
        def lines(table):
            return "".join(
                f"{key} = {toml(value)}\n" for key, value in table.items() if key != "segment"
            )

        text = lines(self.top)
        for host, table in self.hosts.items():
            text += "\n[[host]]\n" + lines({"name": host, **table})
        for controller, table in self.controllers.items():
            text += "\n[[controller]]\n" + lines({"name": controller, **table})
            for segment in table.get("segment", []):
                text += "[[controller.segment]]\n" + lines(segment)
        self.put("plant.toml", text + self.tail, at)

    def copy(self, to, source="desk"):
        """What one takes to another machine: the description, the programs and the keys."""
        left = shutil.ignore_patterns("data", "cache", "revisions", ".plant.toml.*", "backup*")
        shutil.copytree(self.path("", source), self.path("", to), dirs_exist_ok=True, ignore=left)

    def begin(self, command, *words, at="desk", env={}):
        return subprocess.Popen(
            [VPLC, command, "plant.toml", *map(str, words)],
            text=True,
            errors="replace",
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=os.environ | env,
            cwd=self.path("", at),
        )

    def end(self, done, timeout=70):
        try:
            done.text = done.communicate(timeout=timeout)[0].strip()
        except subprocess.TimeoutExpired:
            done.kill()
            done.text = done.communicate()[0].strip()
        words = done.args[1:2] + done.args[3:]
        is_routine = words[0] in ("check", "format") and done.returncode == 0
        if VERBOSE and "--json" not in words and not is_routine:
            print(
                time.strftime("%M:%S"),
                "$ vplc",
                *words,
                "->",
                done.returncode,
                "\n   ",
                done.text[:2500].replace("\n", "\n    "),
                flush=True,
            )
        return done

    def run(self, *words, timeout=70, **options):
        return self.end(self.begin(*words, **options), timeout)

    def must(self, command, *words, **options):
        done = self.run(command, *words, **options)
        need(done.returncode == 0, f"vplc {command} {words}: {done.text}")
        return done.text

    def deploy(self, *words, at="desk", **options):
        self.save(at)
        return self.must("deploy", *words, at=at, **options)

    def spawn(self, name, *words, at=None, env={}):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(
                words,
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                env=os.environ | env,
                cwd=self.path("", at) if at else self.dir,
            )
        return self.procs[name]

    def log(self, name):
        with open(f"{self.dir}/{name}.log", errors="replace") as file:
            return file.read()

    def etcd(self, call, body={}, member=0):
        try:
            url = f"{self.top['etcd'][member]}/v3/{call}"
            return json.load(OPENER.open(url, json.dumps(body).encode(), timeout=5))
        except OSError:
            return None

    def start_member(self, at):
        urls = self.top["etcd"]
        peers = [url.replace("2379", "2380") for url in urls]
        self.spawn(
            f"etcd{at}",
            shutil.which("etcd"),
            "--name",
            f"m{at}",
            "--data-dir",
            f"{self.dir}/etcd{at}",
            "--listen-client-urls",
            urls[at],
            "--advertise-client-urls",
            urls[at],
            "--listen-peer-urls",
            peers[at],
            "--initial-advertise-peer-urls",
            peers[at],
            "--initial-cluster",
            ",".join(f"m{each}={url}" for each, url in enumerate(peers)),
            *self.etcd_words,
        )

    def start_etcd(self):
        for at in range(len(self.top["etcd"])):
            self.start_member(at)
        need(wait(lambda: self.etcd("kv/range", {"key": "AA=="})), "etcd did not start")

    def leader(self):
        for at in range(len(self.top["etcd"])):
            said = self.etcd("maintenance/status", member=at)
            if said and said.get("leader") == said["header"]["member_id"]:
                return at

    def home(self, name):
        """Without etcd, all share one folder."""
        return name if "etcd" in self.top else "desk"

    def start(self, *hosts, words=(), env={}):
        for name in hosts:
            self.spawn(
                name,
                VPLC,
                "host",
                "plant.toml",
                name,
                *words,
                at=self.home(name),
                env=self.host_env | env,
            )

    def start_field(self):
        self.spawn("field", VPLC, "field", "plant.toml", "field", at=self.home("field"))

    def up(self, state="protected"):
        self.save()
        if "etcd" in self.top:
            self.start_etcd()
        self.must("check")
        for name in [*self.hosts, "field"]:
            if self.home(name) != "desk":
                self.copy(name)
        for name in self.hosts:
            self.must("format", name, at=self.home(name))
        if any(table.get("segment") for table in self.controllers.values()):
            self.start_field()
        self.start(*self.hosts)
        self.await_state(state)

    def signal(self, number, *names):
        for name in names:
            self.procs[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGSTOP, *names)
        self.signal(signal.SIGKILL, *names)
        self.reap(*names)

    def reap(self, *names):
        for name in names:
            self.procs[name].wait(30)
            del self.procs[name]

    def status(self, **options):
        text = self.run("status", "--json", **options).text
        try:
            return json.JSONDecoder().raw_decode(text[text.index("{"):])[0]
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self, **options):
        return {each["name"]: each["state"] for each in self.status(**options)["controllers"]}

    def await_state(self, state, *names, seconds=25, **options):
        def reached():
            states = self.states(**options)
            return all(states.get(name) in state.split() for name in names or self.controllers)

        need(wait(reached, seconds), f"not {state}: {self.states(**options)}")

    def read(self, controller, tag, **options):
        return self.must("read", controller, tag, **options).splitlines()[-1]

    def events(self, *words):
        lines = self.run("events", "--json", *words).text.splitlines()
        return [json.loads(line) for line in lines if line.startswith("{")]


def main(test):
    """`test` gives whether the behaviour was right, what was expected, and what it got."""
    try:
        right, expected, got = test()
    except NotSetUp as error:
        print("could not set up:", " ".join(str(error).split()))
        sys.exit(2)
    except Exception:
        print("could not set up:", traceback.format_exc().replace("Traceback", "Trace"))
        sys.exit(2)
    print(f"expected {expected}; got {' '.join(str(got).split())}")
    sys.exit(0 if right else 1)
