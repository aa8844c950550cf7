"""A small plant on loopback, used only through its commands and its HTTP API."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

from own_network import enter_own_network

enter_own_network()


CONTROL = "--control" in sys.argv
VERBOSE = bool(os.environ.get("VERBOSE"))


class NotSetUp(Exception):
    pass


def say(*words):
    if VERBOSE:
        print(*words, flush=True)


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


def toml(value):
    if isinstance(value, dict):
        return "{ %s }" % ", ".join(
            f"{json.dumps(key)} = {toml(each)}" for key, each in value.items()
        )
    if isinstance(value, list):
        return "[%s]" % ", ".join(map(toml, value))
    return json.dumps(value)


def ip_of(host):
    return "127.0.7.%d" % (11 + ord(host) - ord("a"))


class Plant:
    """`programs` has the text of each controller's program, or a table of its files."""

    def __init__(self, programs, hosts="abc", io=False, release=None, **settings):
        self.vplc = release or os.path.abspath(sys.argv[1])
        self.dir = tempfile.mkdtemp(prefix="vplc-values-")
        self.file = self.dir + "/plant.toml"
        self.hosts, self.procs, self.controllers, self.tail = hosts, {}, {}, ""
        self.io, self.couplers = io, "8/8"
        for name, text in ({"k": programs} if isinstance(programs, str) else programs).items():
            self.controllers[name] = {"period": "50ms", **settings}
            self.edit(text, name)

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        self.kill(*self.procs)
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def put(self, name, text):
        os.makedirs(os.path.dirname(f"{self.dir}/{name}"), exist_ok=True)
        with open(f"{self.dir}/{name}", "w") as file:
            file.write(text)

    def get(self, name):
        with open(f"{self.dir}/{name}", errors="replace") as file:
            return file.read()

    def edit(self, text, name="k"):
        files = {name + ".st": text} if isinstance(text, str) else text
        for file, content in files.items():
            self.put(file, content)
        self.controllers[name]["program"] = list(files)
        self.save()

    def save(self):
        text = 'name = "mill"\n'
        for host in self.hosts:
            text += f'\n[[host]]\nname = "{host}"\naddress = "{ip_of(host)}:4100"\n'
        for number, (name, table) in enumerate(self.controllers.items()):
            io = {"watchdog": "2s", "model": "loopback"} if self.io else {}
            text += "\n[[controller]]\n" + "".join(
                f"{key} = {toml(value)}\n" for key, value in {"name": name, **io, **table}.items()
            )
            if self.io:
                text += (
                    f'[[controller.segment]]\naddress = "127.0.7.100:{4200 + number}"\ncouplers ='
                    f" [{toml(self.couplers)}]\n"
                )
        self.put("plant.toml", text + self.tail)

    def run(self, command, *words, quiet=False, release=None):
        done = subprocess.run(
            [release or self.vplc, command, self.file, *map(str, words)],
            text=True,
            timeout=110,
            errors="replace",
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            cwd=self.dir,
        )
        done.text = done.stdout.strip()
        if not quiet and not (command in ("check", "format") and done.returncode == 0):
            say(
                "$ vplc",
                command,
                *words,
                "->",
                done.returncode,
                "\n    " + done.text[:3000].replace("\n", "\n    "),
            )
        return done

    def must(self, command, *words, **options):
        done = self.run(command, *words, **options)
        need(done.returncode == 0, f"vplc {command} {' '.join(map(str, words))}: {done.text}")
        return done.text

    def deploy(self, text, *words):
        self.edit(text)
        return self.run("deploy", *words)

    def spawn(self, name, *words):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(
                words, stdout=log, stderr=log, stdin=subprocess.DEVNULL, cwd=self.dir
            )

    def start(self, *hosts, words=()):
        if self.io and "field" not in self.procs:
            self.spawn("field", self.vplc, "field", self.file, "field")
        for name in hosts or self.hosts:
            self.spawn(name, self.vplc, "host", self.file, name, *words)

    def up(self):
        self.must("check")
        for name in self.hosts:
            self.must("format", name)
        self.start()
        need(self.running(), f"the plant did not start: {self.states()} {self.get('a.log')[-400:]}")
        return self

    def running(self, seconds=40):
        good = ("protected",) if len(self.hosts) > 1 else ("protected", "degraded")
        return wait(
            lambda: (seen := self.states()) and all(each in good for each in seen.values()), seconds
        )

    def kill(self, *names):
        for name in names:
            self.procs[name].send_signal(signal.SIGSTOP)
        for name in names:
            self.procs[name].kill()
        for name in names:
            self.procs.pop(name).wait()

    def shut_down(self):
        self.must("shutdown")
        need(
            wait(
                lambda: all(
                    self.procs[name].poll() is not None for name in self.hosts if name in self.procs
                )
            ),
            "a host did not end",
        )
        self.kill(*self.procs)

    def status(self):
        text = self.run("status", "--json", quiet=True).stdout
        try:
            return json.JSONDecoder().raw_decode(text[text.index("{"):])[0]
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self):
        return {each["name"]: each["state"] for each in self.status()["controllers"]}

    def seen(self, name="k"):
        return next((each for each in self.status()["controllers"] if each["name"] == name), {})

    def alarms(self):
        return [
            f"{host['name']}: {alarm}"
            for host in self.status()["hosts"]
            for alarm in host.get("alarms") or []
        ]

    def call(self, method, path, body=None, host=None):
        """Gives the HTTP status and the JSON, or 0 and the error."""
        host = host or next(name for name in self.hosts if name in self.procs)
        connection = http.client.HTTPConnection(ip_of(host), 4100, timeout=15)
        try:
            connection.request(
                method,
                "/v1/controllers/" + urllib.parse.quote(path, safe="/;"),
                body and body.encode(),
                {"Authorization": "Bearer " + self.get("keys/operate.token").strip()},
            )
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"message": repr(error)}
        finally:
            connection.close()

    def read(self, *tags, of="k"):
        """One value, or a list of several from one scan."""
        status, answer = self.call("GET", f"{of}/tags/" + ";".join(tags))
        need(status == 200, f"cannot read {tags}: {answer}")
        say("read", dict(zip(tags, answer["values"])))
        return answer["values"][0] if len(tags) == 1 else answer["values"]

    def write(self, tag, value, of="k"):
        status, answer = self.call("PUT", f"{of}/tags/{tag}", str(value))
        need(status == 200, f"cannot write {tag}: {answer}")
        say("write", tag, value)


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
