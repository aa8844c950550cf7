"""A plant of real vplc processes. Each host and the field has a network namespace and a folder of
its own, on one or two bridges. With `disks`, each host's folder is a thinly provisioned ext4 on a
loop device, which can fill up, fail and lose power. Run as root: it makes its own namespaces.
"""

import csv
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

from own_network import enter_own_network

enter_own_network()


NETS = ["10.77.0.", "10.77.1."]
OWN = {"client": 1, "etcd": 3}
CONTROL = "--control" in sys.argv
now = time.monotonic
BEGAN = now()
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE

if not os.environ.get("IN_OWN_NAMESPACES"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv],
        {**os.environ, "IN_OWN_NAMESPACES": "1"},
    )


def sh(*words, text=None, check=True):
    return subprocess.run(
        words,
        input=text,
        text=True,
        check=check,
        stdout=subprocess.PIPE,
        stderr=None if check else subprocess.DEVNULL,
    )


def wait(condition, seconds, every=0.05):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(every)
    return result


def say(*words):
    print("%5.1f" % (now() - BEGAN), *words, flush=True)


def give_up(why):
    print("could not set up: %s" % why)
    sys.exit(2)


def verdict(bug, expected, got):
    print("expected %s; got %s" % (expected, got))
    sys.exit(1 if bug else 0)


def program(variables="", retained="", body=""):
    return """PROGRAM Main
VAR QScans AT %%QD0 : DINT; Lost : DINT; Step : DINT; %s END_VAR
VAR RETAIN Scans : DINT; Setpoint : DINT; %s END_VAR
    Scans := Scans + 1; QScans := Scans; Lost := TO_DINT(LOST_SCANS()); %s
END_PROGRAM
""" % (
        variables,
        retained,
        body,
    )


def controller(name="k0", keys="", period="50ms", watchdog="400ms", segments=(['"4/8"'],)):
    text = '[[controller]]\nname = "%s"\nperiod = "%s"\nprogram = "p.st"\n%s\n' % (
        name,
        period,
        keys + ('\nwatchdog = "%s"' % watchdog if segments and watchdog else ""),
    )
    for n, couplers in enumerate(segments):
        text += '[[controller.segment]]\naddress = "%s100:%d"\ncouplers = [%s]\n' % (
            NETS[0],
            4200 + 10 * int(name[1:]) + n,
            ", ".join(couplers),
        )
    return text


class Plant:
    """`body` is the description without its hosts."""

    def __init__(
        self,
        body=None,
        source=None,
        hosts=3,
        etcd=False,
        networks=1,
        disks=False,
        top="",
        record=False,
        life=200,
        host_keys=None,
    ):
        self.vplc, self.procs, self.holders = os.path.abspath(sys.argv[1]), {}, {}
        self.dir, self.mounts = tempfile.mkdtemp(prefix="vplc-core-"), []
        self.hosts, self.etcd, self.nets = list("abcdefgh"[:hosts]), etcd, NETS[:networks]
        self.disks, self.record, self.life, self.host_keys = disks, record, life, host_keys or {}
        self.top = 'name = "mill"\n' + top
        self.top += 'etcd = ["http://%s:2379"]\n' % self.ip("etcd") * etcd
        self.top += 'networks = ["%s0/24", "%s0/24"]\n' % tuple(NETS) * (networks == 2)
        self.body, self.source = body or controller(), source or program()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.build()
        except Exception as error:
            self.__exit__(None, error, None)
        return self

    def __exit__(self, _kind, error, _trace):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for h in self.hosts * self.disks:
            self.hang_disk(h, False)
        for process in [*self.procs.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        for path in self.mounts[::-1]:
            sh("umount", "-l", path, check=False)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
        if isinstance(error, Exception):
            traceback.print_exception(error)
            give_up(repr(error))

    def ip(self, name, net=0):
        number = OWN.get(name) or (100 if name == "field" else 11 + "abcdefgh".index(name))
        return NETS[net] + str(number)

    def path(self, *parts):
        return os.path.join(self.dir, *parts)

    def put(self, name, text):
        with open(self.path("ops", name), "w") as file:
            file.write(text)

    def describe(self, body=None):
        self.body = body or self.body
        hosts = [
            '[[host]]\nname = "%s"\naddress = "%s:4100"\n%s\n'
            % (h, self.ip(h), self.host_keys.get(h, ""))
            for h in self.hosts
        ]
        self.put("plant.toml", self.top + "".join(hosts) + self.body)

    def build(self):
        os.makedirs(self.path("ops"))
        os.makedirs(self.path("rings"))
        self.describe()
        self.put("p.st", self.source)
        lines, own = ["link set lo up"], os.readlink("/proc/self/ns/net")
        for i in range(len(self.nets)):
            lines += [
                "link add sw%d address 02:77:00:00:00:0%d type bridge mcast_snooping 0"
                % (i, i + 1),
                "link set sw%d up" % i,
            ]
            lines += ["addr add %s/24 dev sw%d" % (self.ip(name, i), i) for name in OWN]
        for n in self.hosts + ["field"]:
            self.holders[n] = subprocess.Popen(["unshare", "--net", "sleep", str(self.life)])
            pid = self.holders[n].pid
            wait(lambda: os.readlink("/proc/%d/ns/net" % pid) != own, 10, 0.005)
            for i in range(len(self.nets)):
                lines += [
                    "link add name v%d%s type veth peer name eth%d netns %d" % (i, n, i, pid),
                    "link set dev v%d%s master sw%d up" % (i, n, i),
                ]
        sh("ip", "-batch", "-", text="\n".join(lines) + "\n")
        for n in self.holders:
            sh(
                *self.inside(n),
                "ip",
                "-batch",
                "-",
                text="link set lo up\n"
                + "".join(
                    "addr add %s/24 dev eth%d\nlink set eth%d up\n" % (self.ip(n, i), i, i)
                    for i in range(len(self.nets))
                ),
            )
        self.nft("table bridge t { chain f { type filter hook forward priority 0; }; }")
        if (check := self.cli("check")).returncode:
            raise RuntimeError(check.stdout)
        self.token = open(self.path("ops/keys/operate.token")).read().strip()
        shutil.copytree(self.path("ops"), self.path("field"))
        for h in self.hosts:
            if self.disks:
                self.make_disk(h)
            shutil.copytree(self.path("ops"), self.path(h), dirs_exist_ok=True)
            self.cli("format", h, at=h)
            if self.disks:
                sh("sync", "-f", self.path(h))

    def inside(self, n):
        holder = self.holders.get(n)
        return ["nsenter", "--net=/proc/%d/ns/net" % holder.pid] if holder else []

    def cli(self, command, *args, at="ops", timeout=100):
        words = [*self.inside(at), self.vplc, command, self.path(at, "plant.toml"), *args]
        return subprocess.run(
            words, text=True, timeout=timeout, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )

    def told(self, *words, **more):
        """Runs a command, and prints what it said."""
        done = self.cli(*words, **more)
        say("vplc", *words, "-> exit", done.returncode, done.stdout.strip())
        return done

    # ---- processes
    def start(self, *names):
        for n in names:
            toml = self.path(n if n in self.holders else "ops", "plant.toml")
            if n == "etcd":
                peer = "http://%s:2380" % self.ip(n)
                urls = ",".join("http://%s:2379" % self.ip(n, i) for i in range(len(self.nets)))
                words = [
                    "etcd",
                    "--name",
                    "m",
                    "--data-dir",
                    self.path("etcd"),
                    "--listen-client-urls",
                    urls,
                    "--advertise-client-urls",
                    urls,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    "m=" + peer,
                ]
            elif n == "recorder":
                words = [self.vplc, "record", toml, self.path("rings"), self.path("rec")]
            elif n == "field":
                words = [self.vplc, n, toml, n] + ["--record", self.path("rings")] * self.record
            else:
                words = [self.vplc, "host", toml, n]
            with open(self.path(n + ".log"), "a") as log:
                self.procs[n] = subprocess.Popen(
                    self.inside(n) + words,
                    stdout=log,
                    stderr=log,
                    env={**os.environ, "GOMAXPROCS": "2"},
                )

    def up(self, state="protected"):
        """Starts all, and with etcd records the first revision."""
        self.start(*["etcd"] * self.etcd, *["recorder"] * self.record)
        time.sleep(1.5 if self.etcd else 0.1)
        self.start("field", *self.hosts)
        if not wait(lambda: self.all_are(state), 40, 0.2):
            give_up("the plant did not start: " + self.cli("status").stdout)
        if self.etcd and (first := self.cli("deploy")).returncode:
            give_up("the first deploy failed: " + first.stdout)

    def end(self, number, *names):
        for n in names:
            self.procs[n].send_signal(number)
        return [(self.procs[n].wait(40), self.procs.pop(n))[0] for n in names]

    def kill(self, *names):
        return self.end(signal.SIGKILL, *names)

    def term(self, *names):
        return self.end(signal.SIGTERM, *names)

    def log(self, n):
        return open(self.path(n + ".log")).read()

    # ---- the network
    def nft(self, text):
        sh("nft", "-f", "-", text=text + "\n")

    def cut(self, pairs, match="", nets=(0, 1)):
        """Drops what goes from the first of each pair to the second."""
        self.nft(
            "\n".join(
                'add rule bridge t f ether type ip iifname "v%d%s" oifname "v%d%s" %s drop'
                % (i, x, i, y, match)
                for i in nets
                if i < len(self.nets)
                for x, y in pairs
            )
        )

    # ---- disks
    def data(self, h):
        return self.path(h, "data", h)

    def make_disk(self, h):
        pool = self.path(h + ".pool")
        os.makedirs(pool)
        os.makedirs(self.path(h))
        sh("mount", "-t", "tmpfs", "-o", "size=200M", "pool", pool)
        self.mounts += [pool, self.path(h)]
        sh("truncate", "-s", "96M", pool + "/img")
        sh("mkfs.ext4", "-q", "-m0", "-b4096", "-N2048", pool + "/img")
        sh("fallocate", "-l", "96M", pool + "/img")
        self.mount(h)
        sh("fstrim", self.path(h))

    def mount(self, h):
        sh("mount", "-o", "loop,noinit_itable", self.path(h + ".pool/img"), self.path(h))

    def hang_disk(self, h, hung=True):
        if os.path.ismount(self.path(h)):
            sh("fsfreeze", "-f" if hung else "-u", self.path(h), check=False)

    # ---- clients
    def call(self, host, method, path, body=None, timeout=8, key=None, net=0):
        """Gives (HTTP status, JSON), or (0, the error)."""
        link = http.client.HTTPSConnection(self.ip(host, net), 4100, timeout=timeout, context=TLS)
        head = {"Authorization": "Bearer " + self.token} | ({"Idempotency-Key": key} if key else {})
        try:
            link.request(method, path if path[0] == "/" else "/v1/controllers/" + path, body, head)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            link.close()

    def read(self, host, name, *tags, **more):
        code, reply = self.call(host, "GET", "%s/tags/%s" % (name, ";".join(tags)), **more)
        return reply["values"] if code == 200 else None

    def write(self, host, name, tag, value, **more):
        return self.call(host, "PUT", "%s/tags/%s" % (name, tag), str(value), **more)

    def status(self):
        try:
            text = "{" + self.cli("status", "--json").stdout.partition("{")[2]
            return json.JSONDecoder().raw_decode(text)[0]
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self):
        return {c["name"]: c for c in self.status()["controllers"]}

    def state(self, name="k0"):
        return self.states().get(name, {}).get("state")

    def all_are(self, state):
        return {c["state"] for c in self.states().values()} == {state}

    def alarms(self):
        return {h["name"]: h.get("alarms") for h in self.status()["hosts"]}

    def trace(self):
        """Ends the recording, and gives what the couplers did."""
        time.sleep(0.3)
        self.term("recorder")
        return list(
            csv.DictReader(
                sh(self.vplc, "trace", self.path("rec"), check=False).stdout.splitlines()
            )
        )
