"""A small plant on loopback, changed only through the commands that an operator has."""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback

from own_network import enter_own_network

enter_own_network()


CONTROL = "--control" in sys.argv
VERBOSE = bool(os.environ.get("VERBOSE"))
BEGAN = time.monotonic()


def say(*words):
    if VERBOSE:
        print("%7.2f" % (time.monotonic() - BEGAN), *words, flush=True)


def program(version=1, retained="", plain="", code=""):
    return f"""PROGRAM Main
VAR
    Motor AT %QB0 : BYTE;
    Echo AT %IB0 : BYTE;
    Version : INT;
    Ticks : UDINT;
    {plain}
END_VAR
VAR RETAIN
    Scans : UDINT;
    Setpoint : DINT;
    {retained}
END_VAR
    Scans := Scans + 1;
    Ticks := Ticks + 1;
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


def group_of(host):
    return 60000 + ord(host)


def ip_of(host):
    return "127.0.9.%d" % (11 + ord(host) - ord("a"))


def nft(*rules):
    """Replaces this script's own rules for packets that go out. Only for a network namespace of its
    own.
    """
    text = "table ip leads\ndelete table ip leads\n"
    if rules:
        marks = "\n".join(rule + " meta mark set 7" for rule in rules)
        text += (
            "table ip leads {\n chain o {\n type filter hook output priority 0;\n%s\n}\n"
            "chain i {\n type filter hook input priority 0;\n meta mark 7 drop\n}\n}\n" % marks
        )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int delay(void) {
  int milliseconds = 0;
  FILE *orders = getenv("SLOW_DISK") ? fopen(getenv("SLOW_DISK"), "re") : NULL;
  if (orders && fscanf(orders, "%d", &milliseconds) != 1) milliseconds = 0;
  if (orders) fclose(orders);
  return milliseconds;
}
ssize_t write(int file, const void *bytes, size_t size) {
  struct stat about;
  char link[64], path[4096] = "";
  if (fstat(file, &about) == 0 && S_ISREG(about.st_mode)) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("SLOW_FILES"))) {
      if (delay() < 0) return errno = ENOSPC, -1;
      for (int waited = 0; waited < delay(); waited += 10) usleep(10000);
    }
  }
  return syscall(SYS_write, file, bytes, size);
}
"""


class Plant:
    """`hosts` and `controllers` are the description. `save` writes it."""

    def __init__(self, names="abc", controllers=("k0",), **settings):
        self.vplc = os.path.abspath(sys.argv[1])
        self.dir = tempfile.mkdtemp(prefix="vplc-leads-")
        self.file = self.dir + "/plant.toml"
        self.procs, self.env, self.tail = {}, {}, ""
        self.top = {"name": "mill"}
        self.hosts, self.controllers = {}, {}
        for name in names:
            self.add_host(name)
        for name in controllers:
            self.add_controller(name, **settings)
        self.put("p.st", program())

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        self.kill(*self.procs)
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def add_host(self, name, **settings):
        self.hosts[name] = {"address": ip_of(name) + ":4100", **settings}

    def add_controller(self, name, couplers=True, **settings):
        segment = {"address": "127.0.9.100:%d" % (4200 + int(name[1:])), "couplers": ["8/8"]}
        io = {"watchdog": "2s", "model": "loopback", "segment": [segment]} if couplers else {}
        self.controllers[name] = {
            "period": "50ms",
            "program": "p.st" if couplers else "q.st",
            **io,
            **settings,
        }
        if not couplers:
            self.put("q.st", program().replace("AT %QB0", "").replace("AT %IB0", ""))

    def put(self, name, text):
        with open(f"{self.dir}/{name}.new", "w") as file:
            file.write(text)
        os.rename(f"{self.dir}/{name}.new", f"{self.dir}/{name}")

    def save(self, name="plant.toml"):
        def lines(table):
            return "".join(
                f"{key} = {toml(value)}\n"
                for key, value in table.items()
                if key not in ("segment", "device")
            )

        text = lines(self.top)
        for host, table in self.hosts.items():
            text += "\n[[host]]\n" + lines({"name": host, **table})
        for controller, table in self.controllers.items():
            text += "\n[[controller]]\n" + lines({"name": controller, **table})
            for kind in ("segment", "device"):
                for each in table.get(kind, []):
                    text += f"[[controller.{kind}]]\n" + lines(each)
        self.put(name, text + self.tail)

    def desk(self, name="desk"):
        """Another machine, with the description, the programs and the keys. Gives its plant.toml,
        for `at`.
        """
        folder = f"{self.dir}/{name}"
        shutil.copytree(self.dir + "/keys", folder + "/keys", dirs_exist_ok=True)
        for each in os.listdir(self.dir):
            if each == "plant.toml" or each.endswith((".st", ".TcPOU")):
                shutil.copy(f"{self.dir}/{each}", folder)
        return folder + "/plant.toml"

    def run(self, command, *words, timeout=100, quiet=False, at=None, release=None):
        done = subprocess.run(
            [release or self.vplc, command, at or self.file, *map(str, words)],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            cwd=self.dir,
        )
        done.text = done.stdout.strip()
        if (
            not quiet
            and "--json" not in words
            and not (command in ("check", "format") and done.returncode == 0)
        ):
            say(
                "$ vplc",
                command,
                *words,
                "->",
                done.returncode,
                "\n           ",
                done.text[:2500].replace("\n", "\n            "),
            )
        return done

    def must(self, command, *words, **options):
        done = self.run(command, *words, **options)
        need(done.returncode == 0, f"vplc {command} {words}: {done.text}")
        return done.text

    def deploy(self, *words):
        self.save()
        return self.must("deploy", *words)

    def spawn(self, name, *words):
        """Each host has a group id of its own, by which `cut` knows its packets."""
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.procs[name] = subprocess.Popen(
                words,
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                env=os.environ | self.env.get(name, {}),
                cwd=self.dir,
                group=group_of(name) if len(name) == 1 else None,
            )
        return self.procs[name]

    def log(self, name):
        with open(f"{self.dir}/{name}.log") as file:
            return file.read()

    def start(self, *hosts, release=None, at=None, words=()):
        say("start", *hosts)
        for name in hosts:
            self.spawn(name, release or self.vplc, "host", at or self.file, name, *words)

    def start_field(self):
        if any("segment" in each for each in self.controllers.values()):
            self.spawn("field", self.vplc, "field", self.file, "field")

    def up(self):
        self.save()
        self.must("check")
        for name in self.hosts:
            self.must("format", name)
        self.start_field()
        self.start(*self.hosts)
        self.await_state("protected degraded", seconds=40)
        lone = [
            name
            for name, table in self.controllers.items()
            if table.get("standbys") == 0 or len(table.get("hosts", self.hosts)) < 3
        ]
        if set(self.controllers) - set(lone):
            self.await_state("protected", *set(self.controllers) - set(lone))

    def kill(self, *names):
        say("kill", *names)
        for name in names:
            self.procs[name].send_signal(signal.SIGSTOP)
        for name in names:
            self.procs[name].kill()
        for name in names:
            self.procs.pop(name).wait()

    def stop(self, *names):
        say("stop", *names)
        for name in names:
            self.procs[name].terminate()
        for name in names:
            self.procs[name].wait(30)
            del self.procs[name]

    def pause(self, *names):
        say("pause", *names)
        for name in names:
            self.procs[name].send_signal(signal.SIGSTOP)

    def thaw(self, *names):
        say("thaw", *names)
        for name in names:
            self.procs[name].send_signal(signal.SIGCONT)

    def status(self):
        text = self.run("status", "--json").stdout
        try:
            return json.JSONDecoder().raw_decode(text[text.index("{"):])[0]
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self):
        return {each["name"]: each["state"] for each in self.status()["controllers"]}

    def await_state(self, state, *names, seconds=25):
        def reached():
            states = self.states()
            return all(states.get(name) in state.split() for name in names or self.controllers)

        need(wait(reached, seconds), f"not {state}: {self.states()}")

    def read(self, controller, tag):
        return self.must("read", controller, tag).splitlines()[-1]

    def value(self, controller, tag):
        """Nothing if it cannot be read."""
        done = self.run("read", controller, tag)
        return done.text.splitlines()[-1] if done.returncode == 0 else None

    def seen(self, name):
        return next((each for each in self.status()["controllers"] if each["name"] == name), {})

    def alarms(self):
        return [
            f"{host['name']}: {alarm}"
            for host in self.status()["hosts"]
            for alarm in host.get("alarms") or []
        ]

    def power_cut(self):
        self.kill(*[name for name in self.procs if len(name) == 1 or name == "field"])

    def boot(self, *hosts):
        self.start_field()
        self.start(*(hosts or self.hosts))

    def insist(self, command, *words, seconds=20):
        return need(
            wait(lambda: (done := self.run(command, *words)).returncode == 0 and done, seconds),
            f"no {command}",
        ).text

    def data(self, host):
        return f"{self.dir}/data/{host}"

    def wipe(self, host):
        say("wipe", host)
        shutil.rmtree(self.data(host), ignore_errors=True)

    def give_slow_disks(self, *hosts, files="/retained."):
        """From their next start, the files whose paths have that in them obey `slow_down`."""
        self.put("shim.c", SHIM)
        need(
            subprocess.run(
                ["gcc", "-shared", "-fPIC", "-o", "shim.so", "shim.c"], cwd=self.dir
            ).returncode
            == 0,
            "no gcc",
        )
        for host in hosts:
            self.env[host] = {
                "LD_PRELOAD": f"{self.dir}/shim.so",
                "SLOW_DISK": f"{self.dir}/{host}.disk",
                "SLOW_FILES": files,
            }

    def slow_down(self, milliseconds, *hosts):
        """What they write to their logs takes so long to reach the disk. With -1 the disk is full."""  # noqa: E501
        say("disk", milliseconds, *hosts)
        for host in hosts:
            self.put(host + ".disk", str(milliseconds))

    def scans_on(self, controller):
        """Whether the program runs."""
        before = self.read(controller, "Scans")
        time.sleep(0.6)
        return self.read(controller, "Scans") != before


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


def expose_setpoint(plant):
    plant.tail += (
        '\n[modbus_server]\nport = 1502\n\n[[expose]]\ntag = "k0.Setpoint"\nregister = 0\nas ='
        ' "INT"\nwritable = true\nstop_value = "none"\n'
    )


class Panel:
    """One Modbus TCP connection."""

    def __init__(self, host, source):
        self.source = source
        self.socket = socket.create_connection(
            (ip_of(host), 1502), timeout=6, source_address=(source, 0)
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send(self, value):
        self.socket.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, 0, value))

    def answer(self):
        """0 if it was made, or else the exception. None if there is no answer."""
        try:
            reply = self.socket.recv(64)
        except OSError:
            return None
        return None if len(reply) < 9 else reply[8] if reply[7] & 0x80 else 0

    def write(self, value):
        self.send(value)
        return self.answer()

    def hold_up(self):
        """Until `nft()`, the network loses its packets."""
        nft(f"ip saddr {self.source}")
