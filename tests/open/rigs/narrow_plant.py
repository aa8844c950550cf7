"""A plant with a network namespace for each machine, all on one bridge in the caller's namespace,
which must be private.

Faults of the network are nftables rules on that bridge, or a queue on a machine's cable. What the
couplers did is taken from the field's own recording, so it does not rest on any host's word.
"""

import collections
import csv
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time

from own_network import enter_own_network

enter_own_network()


VPLC = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
now = time.monotonic

PROGRAM = """PROGRAM Line
VAR
    Out AT %QD0 : UDINT;
    OutSet AT %QD4 : UDINT;
    Sensor AT %ID0 : UDINT;
END_VAR
VAR RETAIN
    Scans : UDINT;
    Setpoint : UDINT;
END_VAR
    Scans := Scans + 1;
    Out := Scans;
    OutSet := Setpoint;
END_PROGRAM
"""


def give_up(why):
    print("could not test:", why)
    sys.exit(2)


def verdict(is_bug, expected, got):
    print("%s: expected %s; got %s" % ("BUG" if is_bug else "ok", expected, got))
    sys.exit(1 if is_bug else 0)


def sh(command, prefix=(), text=None):
    done = subprocess.run(
        [*prefix, "sh", "-ec", command], input=text, text=True, capture_output=True
    )
    if done.returncode:
        give_up("%s: %s" % (command, done.stderr.strip()))
    return done.stdout


def wait(condition, seconds, step=0.2):
    end = now() + seconds
    while now() < end:
        if condition():
            return True
        time.sleep(step)
    return False


class Plant:
    """Hosts are h1, h2 and so on, in three racks by turns. Fields are f1, f2 and so on."""

    def __init__(self, hosts, head="", files=None, fields=1, record=True, racks=3, host_keys=""):
        self.procs, self.spaces, self.record, self.options, self.wrap = {}, {}, record, [], {}
        self.dir = tempfile.mkdtemp(prefix="vplc-overload-")
        self.toml = self.dir + "/plant.toml"
        self.hosts = ["h%d" % (i + 1) for i in range(hosts)]
        self.fields = ["f%d" % (i + 1) for i in range(fields)]
        self.rack = {h: "r%d" % (i % racks + 1) for i, h in enumerate(self.hosts)}
        self.files, self.names, self.port = {"line.st": PROGRAM, **(files or {})}, [], 5000
        self.text = 'name = "overload"\n' + head + "\n"
        for h in self.hosts:
            self.text += '[[host]]\nname = "%s"\naddress = "%s:4100"\nrack = "%s"\n%s\n' % (
                h,
                self.ip(h),
                self.rack[h],
                host_keys,
            )
        for f in self.fields:
            self.text += '[[field]]\nname = "%s"\n' % f

    def add(
        self,
        period,
        count=1,
        segments=1,
        keys="",
        program="line.st",
        couplers='["8/8"]',
        hosts=None,
        at=None,
    ):
        for _ in range(count):
            field = at or self.fields[len(self.names) % len(self.fields)]
            self.names.append("c%d" % (len(self.names) + 1))
            self.text += (
                '[[controller]]\nname = "%s"\nperiod = "%s"\nprogram = "%s"\nscan_cost = "20us"\n'
                % (self.names[-1], period, program)
            )
            self.text += (
                ('field = "%s"\n' % field if segments else "")
                + ("hosts = %s\n" % json.dumps(hosts) if hosts else "")
                + keys
                + "\n"
            )
            for _ in range(segments):
                self.port += 1
                self.text += '[[controller.segment]]\naddress = "%s:%d"\ncouplers = %s\n' % (
                    self.ip(field),
                    self.port,
                    couplers,
                )
        return self

    def ip(self, name):
        return "10.77.0.%d" % (
            250 if name == "desk" else {"h": 10, "f": 200}[name[0]] + int(name[1:])
        )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.put("plant.toml", self.text)
            for name, source in self.files.items():
                self.put(name, source)
            self.wire()
            self.check = self.cli("check")
            if self.check.returncode:
                give_up(self.check.stdout[-1500:])
            self.token = open(self.dir + "/keys/operate.token").read().strip()
            self.tls = os.path.exists(self.dir + "/keys/api.crt") and ssl.create_default_context(
                cafile=self.dir + "/keys/api.crt"
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in [*self.procs.values(), *self.spaces.values()]:
            process.kill()
        for process in [*self.procs.values(), *self.spaces.values()]:
            process.wait()
        subprocess.run(
            "nft flush ruleset; ip link del sw; ip -force -batch -",
            shell=True,
            capture_output=True,
            text=True,
            input="".join("link del p%s\n" % name for name in self.spaces),
        )
        wait(lambda: not self.packets(), 5, 0.05)
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    # The network. A machine's port on the bridge is p and its name.

    def wire(self):
        sh(
            "ip link set lo up; ip link add sw address 02:00:00:00:00:fa type bridge mcast_snooping"
            " 0; ip addr add 10.77.0.250/24 dev sw;ip link set sw gso_max_segs 1 up"
        )
        own = os.readlink("/proc/self/ns/net")
        machines = self.hosts + self.fields

        def mac(name):
            return "02:00:00:00:00:%02x" % int(self.ip(name).split(".")[3])

        # Fixed ARP entries, so that no lost ARP packet passes for a fault of the product.
        def arp(card, but):
            return "".join(
                "neigh add %s lladdr %s dev %s\n" % (self.ip(m), mac(m), card)
                for m in machines + ["desk"]
                if m != but
            )

        for name in machines:
            self.spaces[name] = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        for name in machines:
            pid = self.spaces[name].pid
            wait(lambda: os.readlink("/proc/%d/ns/net" % pid) != own, 5, 0.01)
            sh(
                "ip link add name p%s type veth peer name eth0 netns %d; ip link set p%s master"
                " sw up" % (name, pid, name)
            )
            self.inside(
                name,
                "ip -batch -",
                "link set lo up\nlink set eth0 address %s gso_max_segs 1 up\naddr add %s/24 dev"
                " eth0\n%s" % (mac(name), self.ip(name), arp("eth0", name)),
            )
        sh("ip -batch -", text=arp("sw", "desk"))

    def enter(self, name):
        return (
            ["nsenter", "--net=/proc/%d/ns/net" % self.spaces[name].pid]
            if name in self.spaces
            else []
        )

    def inside(self, name, command, text=None):
        return sh(command, self.enter(name), text)

    def rules(self, *rules, desk=()):
        """From now on the bridge applies just these nft rules to what it passes between machines,
        and `desk` to the caller's packets.
        """

        def chain(hook, lines):
            return " chain %s { type filter hook %s priority 0;\n%s\n }\n" % (
                hook,
                hook,
                "\n".join(lines),
            )

        sh(
            "nft -f -",
            text="flush ruleset\ntable bridge t {\n%s%s%s}\n"
            % (chain("forward", rules), chain("input", desk), chain("output", desk)),
        )

    def loss(self, percent, match=""):
        return (
            "ether type ip %s numgen random mod 10000 <= %d drop" % (match, percent * 100 - 1)
            if percent
            else ""
        )

    def cut(self, ones, others):
        a, b = ("{ %s }" % ", ".join(self.ip(m) for m in side) for side in (ones, others))
        return "ip saddr %s ip daddr %s drop\nip saddr %s ip daddr %s drop" % (a, b, b, a)

    def packets(self):
        """How many each machine has put on its cable."""
        rows = [
            line.replace(":", " ").split() for line in open("/proc/self/net/dev").readlines()[2:]
        ]
        return collections.Counter(
            {row[0][1:]: int(row[2]) for row in rows if row[0][1:] in self.spaces}
        )

    def offered(self):
        """How many UDP and TCP packets the hosts have tried to send."""
        total = collections.Counter()
        for h in self.hosts:
            lines = [line.split() for line in open("/proc/%d/net/snmp" % self.spaces[h].pid)]
            table = {
                keys[0] + k: int(v)
                for keys, values in zip(lines[::2], lines[1::2])
                for k, v in zip(keys[1:], values[1:])
            }
            total.update(
                udp=table["Udp:OutDatagrams"] + table["Udp:SndbufErrors"],
                tcp=table["Tcp:OutSegs"] + table["Tcp:RetransSegs"],
                opens=table["Tcp:ActiveOpens"],
            )
        return total

    # Files and processes.

    def put(self, name, text):
        with open(self.dir + "/" + name, "w") as f:
            f.write(text)

    def cli(self, command, *args, timeout=100, at=None):
        return subprocess.run(
            [*self.enter(at), VPLC, command, self.toml, *args],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def spawn(self, name, *args):
        with open("%s/%s.log" % (self.dir, name), "a") as log:
            self.procs[name] = subprocess.Popen(
                [*self.enter(name), *self.wrap.get(name, ()), VPLC, *args], stdout=log, stderr=log
            )

    def start(self, *hosts):
        fresh = [h for h in hosts if not os.path.exists("%s/%s.log" % (self.dir, h))]
        for process in [
            subprocess.Popen([VPLC, "format", self.toml, h], stdout=subprocess.DEVNULL)
            for h in fresh
        ]:
            process.wait()
        for h in hosts:
            self.spawn(h, "host", self.toml, h, *self.options)

    def start_fields(self):
        if self.record and "recorder" not in self.procs:
            os.mkdir(self.dir + "/rings")
            self.spawn("recorder", "record", self.toml, self.dir + "/rings", self.dir + "/rec")
            time.sleep(0.3)
        for f in self.fields:
            self.spawn(
                f,
                "field",
                self.toml,
                f,
                *(["--record", self.dir + "/rings"] if self.record else [])
            )

    def up(self, seconds=60):
        self.start_fields()
        self.start(*self.hosts)
        if not wait(self.is_whole, seconds, 0.5):
            give_up("the plant did not start: %s" % self.tally())

    def freeze(self, *names):
        for name in names:
            self.procs[name].send_signal(signal.SIGSTOP)

    def thaw(self, *names):
        for name in names:
            self.procs[name].send_signal(signal.SIGCONT)

    def kill(self, *names):
        for name in names:
            self.procs[name].kill()
        for name in names:
            self.procs.pop(name).wait()

    def log(self, name):
        return open("%s/%s.log" % (self.dir, name)).read()

    # Asking.

    def call(self, host, method, path, body=None, timeout=8, headers=None):
        """Gives (HTTP status, JSON), or (0, the error)."""
        connection = (
            http.client.HTTPSConnection(self.ip(host), 4100, timeout=timeout, context=self.tls)
            if self.tls
            else http.client.HTTPConnection(self.ip(host), 4100, timeout=timeout)
        )
        try:
            connection.request(
                method, path, body, {"Authorization": "Bearer " + self.token, **(headers or {})}
            )
            reply = connection.getresponse()
            data = reply.read()
            return reply.status, data.decode() if path == "/metrics" else json.loads(data)
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def status(self):
        try:
            return json.loads(self.cli("status", "--json").stdout)
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self):
        return {c["name"]: c for c in self.status()["controllers"]}

    def tally(self):
        return dict(collections.Counter(c["state"] for c in self.states().values()))

    def is_whole(self):
        states = self.states().values()
        return bool(states) and all(
            c["state"] == "protected" and len(c["standbys"]) >= c["standbys_wanted"] for c in states
        )

    def events(self):
        return [
            json.loads(line)
            for line in self.cli("events", "--json", "--each").stdout.splitlines()
            if line.startswith("{")
        ]

    def metrics(self, *hosts, timeout=8):
        """The hosts' counters, summed by name."""
        total = collections.Counter()
        for h in hosts or self.hosts:
            code, text = (
                self.call(h, "GET", "/metrics", timeout=timeout) if h in self.procs else (0, "")
            )
            for name, value in re.findall(
                r"^vplc_(\w+)(?:\{.*\})? (\S+)$", text if code == 200 else "", re.M
            ):
                total[name] += float(value)
        return total

    def trace(self):
        """Ends the recording, and gives the rows of `vplc trace`, with `at` on the clock of now()."""  # noqa: E501
        if "recorder" in self.procs:
            time.sleep(0.3)
            recorder = self.procs.pop("recorder")
            recorder.terminate()
            recorder.wait(60)
        process = subprocess.Popen(
            [VPLC, "trace", self.dir + "/rec"], stdout=subprocess.PIPE, text=True
        )
        for row in csv.DictReader(process.stdout):
            row["at"] = int(row["time_ns"]) / 1e9
            yield row
        process.wait()

    def trips(self, began, ended):
        """(time, controller, coupler) for each time that a coupler went safe between those times."""  # noqa: E501
        return sorted(
            (row["at"], row["controller"], row["coupler"])
            for row in self.trace()
            if row["event"] != "applied" and began < row["at"] < ended
        )
