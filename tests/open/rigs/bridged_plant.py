"""A plant of real vplc processes. Each host and the field has a network namespace and a folder of
its own, on one or two bridges. etcd, the operator and the mock devices live in the caller's
namespace, which must be a private one.
"""

import csv
import http.client
import json
import os
import selectors
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time

from own_network import enter_own_network

enter_own_network()


NET, NET_B = "10.77.0.", "10.77.1."
OWN = {"client": 1, "etcd": 3, "devices": 50}
now = time.monotonic
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE


def sh(*words, text=None):
    subprocess.run(words, input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def wait(condition, seconds, every=0.05):
    end = now() + seconds
    while True:
        result = condition()
        if result or now() > end:
            return result
        time.sleep(every)


def give_up(why):
    print("could not set up: %s" % why)
    sys.exit(2)


def verdict(bug, expected, got):
    print("expected %s; got %s" % (expected, got))
    sys.exit(1 if bug else 0)


def arguments():
    return sys.argv[1], "--control" in sys.argv


class Plant:
    """`body` is the description without its hosts."""

    def __init__(
        self,
        vplc,
        body,
        programs,
        hosts=3,
        etcd=True,
        networks=1,
        life=300,
        top="",
        record=True,
        host_keys=None,
    ):
        self.vplc, self.procs, self.holders = os.path.abspath(vplc), {}, {}
        self.keep = os.environ.get("KEEP")
        self.dir = tempfile.mkdtemp(prefix="vplc-takeover-")
        self.hosts, self.etcd, self.networks, self.life, self.record = (
            list("abcdefgh"[:hosts]),
            etcd,
            networks,
            life,
            record,
        )
        self.top = (
            'name = "mill"\n'
            + top
            + ('etcd = ["http://%s:2379"]\n' % self.ip("etcd") if etcd else "")
        )
        self.top += 'networks = ["%s0/24", "%s0/24"]\n' % (NET, NET_B) if networks == 2 else ""
        self.body, self.programs, self.host_keys = body, programs, host_keys or {}

    def describe(self, body):
        self.body = body
        self.put(
            "plant.toml",
            self.top
            + "".join(
                '[[host]]\nname = "%s"\naddress = "%s:4100"\n%s\n'
                % (h, self.ip(h), self.host_keys.get(h, ""))
                for h in self.hosts
            )
            + body,
        )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.build()
        except BaseException as error:
            self.__exit__(None, None, None)
            give_up(repr(error))
        return self

    def __exit__(self, kind, error, _):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for process in [*self.procs.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        if self.keep:
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)
        if isinstance(error, Exception):
            import traceback

            traceback.print_exc()
            give_up(repr(error))

    def ip(self, name, net=NET):
        return net + str(OWN.get(name) or (100 if name == "field" else 11 + "abcdefgh".index(name)))

    def path(self, *parts):
        return os.path.join(self.dir, *parts)

    def put(self, name, text):
        with open(self.path("ops", name), "w") as file:
            file.write(text)

    def build(self):
        if json.loads(subprocess.check_output(["ip", "-j", "route"])):
            raise RuntimeError("this needs a fresh network namespace")
        os.makedirs(self.path("ops"))
        self.describe(self.body)
        for name, text in self.programs.items():
            self.put(name, text)
        nets = [("sw", "v", "eth0", NET), ("sx", "w", "eth1", NET_B)][: self.networks]
        lines, own = ["link set lo up"], os.readlink("/proc/self/ns/net")
        for n, (bridge, _, _, net) in enumerate(nets):
            lines += [
                "link add %s address 02:77:00:00:00:0%d type bridge mcast_snooping 0"
                % (bridge, n + 1),
                "link set %s up" % bridge,
            ]
            lines += ["addr add %s/24 dev %s" % (self.ip(name, net), bridge) for name in OWN]
        for n in self.hosts + ["field"]:
            holder = self.holders[n] = subprocess.Popen(
                ["unshare", "--net", "sleep", str(self.life)]
            )
            wait(lambda: os.readlink("/proc/%d/ns/net" % holder.pid) != own, 10, 0.005)
            for bridge, port, card, _ in nets:
                lines += [
                    "link add name %s%s type veth peer name %s netns %d"
                    % (port, n, card, holder.pid),
                    "link set dev %s%s master %s up" % (port, n, bridge),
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
                    "addr add %s/24 dev %s\nlink set %s up\n" % (self.ip(n, net), card, card)
                    for _, _, card, net in nets
                ),
            )
        self.nft(
            """table bridge t { chain f { type filter hook forward priority 0; }
            chain i { type filter hook input priority 0; }
            chain o { type filter hook output priority 0; }
        }"""
        )
        check = self.cli("check")
        if check.returncode:
            raise RuntimeError(check.stdout)
        self.token = open(self.path("ops/keys/operate.token")).read().strip()
        shutil.copytree(self.path("ops"), self.path("field"))
        for h in self.hosts:
            shutil.copytree(self.path("ops"), self.path(h))
            self.cli("format", h, at=h)
        os.makedirs(self.path("rings"))

    def inside(self, n):
        return (
            ["nsenter", "--net=/proc/%d/ns/net" % self.holders[n].pid] if n in self.holders else []
        )

    def cli(self, command, *args, at="ops", timeout=100):
        return subprocess.run(
            [*self.inside(at), self.vplc, command, self.path(at, "plant.toml"), *args],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def deploy(self, body=None, *args):
        self.describe(body or self.body)
        return self.cli("deploy", *args)

    def start(self, *names):
        for n in names:
            toml, vplc = self.path(n if n in self.holders else "ops", "plant.toml"), self.vplc
            if n == "etcd":
                client, peer = ("http://%s:%d" % (self.ip(n), port) for port in (2379, 2380))
                both = client + (
                    ",http://%s:2379" % self.ip(n, NET_B) if self.networks == 2 else ""
                )
                words = [
                    "etcd",
                    "--name",
                    "m",
                    "--data-dir",
                    self.path("etcd"),
                    "--listen-client-urls",
                    both,
                    "--advertise-client-urls",
                    both,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    "m=" + peer,
                ]
            elif n == "recorder":
                words = [vplc, "record", toml, self.path("rings"), self.path("rec")]
            elif n == "field":
                words = [vplc, "field", toml, n] + ["--record", self.path("rings")] * self.record
            else:
                words = [vplc, "host", toml, n]
            with open(self.path(n + ".log"), "a") as log:
                self.procs[n] = subprocess.Popen(
                    self.inside(n) + words,
                    stdout=log,
                    stderr=log,
                    env={**os.environ, "GOMAXPROCS": "2"},
                )

    def up(self, state="protected", field=True):
        """Starts all, and records the first revision."""
        self.start(*["etcd"] * self.etcd, *["recorder"] * self.record)
        time.sleep(1.5 if self.etcd else 0.3)
        self.start(*["field"] * field, *self.hosts)
        if not wait(lambda: self.all_are(state), 40, 0.2):
            give_up("the plant did not start: " + self.cli("status").stdout)
        if self.etcd and (first := self.deploy()).returncode:
            give_up("the first deploy failed: " + first.stdout)

    def end(self, number, *names):
        for n in names:
            self.procs[n].send_signal(number)
        return [self.procs.pop(n).wait(40) for n in names]

    def kill(self, *names):
        return self.end(signal.SIGKILL, *names)

    def term(self, *names):
        return self.end(signal.SIGTERM, *names)

    def freeze(self, n):
        self.procs[n].send_signal(signal.SIGSTOP)

    def thaw(self, n):
        self.procs[n].send_signal(signal.SIGCONT)

    def log(self, n):
        return open(self.path(n + ".log")).read()

    def nft(self, text):
        sh("nft", "-f", "-", text=text + "\n")

    def cut(self, pairs, match="", ports="vw"):
        """Drops what goes from the first of each pair to the second. `ports` has v for the first
        network, and w for the second.
        """
        lines = []
        for port, net in [(p, NET if p == "v" else NET_B) for p in ports[: self.networks]]:
            for x, y in pairs:
                where = (
                    'o ip saddr %s oifname "%s%s"' % (self.ip(x, net), port, y)
                    if x in OWN
                    else (
                        'i iifname "%s%s" ip daddr %s' % (port, x, self.ip(y, net))
                        if y in OWN
                        else 'f ether type ip iifname "%s%s" oifname "%s%s"' % (port, x, port, y)
                    )
                )
                lines.append("add rule bridge t %s %s drop" % (where, match))
        self.nft("\n".join(lines))

    def both(self, n, others=None):
        others = [x for x in [*self.holders, *OWN] if x != n] if others is None else others
        return [pair for x in others for pair in ((n, x), (x, n))]

    def call(self, host, method, path, body=None, timeout=8):
        """Gives (HTTP status, JSON), or (0, the error). A path with no leading slash is under
        /v1/controllers/.
        """
        connection = http.client.HTTPSConnection(self.ip(host), 4100, timeout=timeout, context=TLS)
        try:
            connection.request(
                method,
                path if path[0] == "/" else "/v1/controllers/" + path,
                body,
                {"Authorization": "Bearer " + self.token},
            )
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def read(self, host, name, *tags):
        code, reply = self.call(host, "GET", "%s/tags/%s" % (name, ";".join(tags)))
        return reply["values"] if code == 200 else None

    def status(self):
        try:
            return json.JSONDecoder().raw_decode(
                "{" + self.cli("status", "--json").stdout.partition("{")[2]
            )[0]
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self):
        return {c["name"]: c for c in self.status()["controllers"]}

    def all_are(self, state):
        return {c["state"] for c in self.states().values()} == {state}

    def events(self, host):
        return self.call(host, "GET", "/v1/events?limit=5000")[1].get("events", [])

    def trace(self):
        """Ends the recording, and gives what the couplers did."""
        time.sleep(0.3)
        self.term("recorder")
        return list(
            csv.DictReader(
                subprocess.run(
                    [self.vplc, "trace", self.path("rec")], capture_output=True, text=True
                ).stdout.splitlines()
            )
        )


def controller(name, period, number, keys="", segments=(['"16/16"'],), program=None):
    text = '[[controller]]\nname = "%s"\nperiod = "%s"\nprogram = "%s.st"\n%s\n' % (
        name,
        period,
        program or name,
        keys,
    )
    for n, couplers in enumerate(segments):
        text += '[[controller.segment]]\naddress = "%s100:%d"\ncouplers = [%s]\n' % (
            NET,
            4200 + 10 * number + n,
            ", ".join(couplers),
        )
    return text


def link(source, target, keys=""):
    return '[[link]]\nfrom = "%s"\nto = "%s"\n%s\n' % (source, target, keys)


class Devices:
    """Mock Modbus devices at ports 5020 and up, with no watchdog of their own. `writes` has (time,
    port, sender, registers, unit). `inputs(port)` gives the input registers. They answer nothing
    before `busy_until`, and nothing for `dead_units`. Each request takes `delay`.
    """

    def __init__(self, plant, count=1, inputs=lambda port: [0]):
        self.writes, self.reads, self.inputs, self.watch = (
            [],
            [],
            inputs,
            selectors.DefaultSelector(),
        )
        for port in range(5020, 5020 + count):
            self.watch.register(
                socket.create_server((plant.ip("devices"), port)),
                selectors.EVENT_READ,
                (port, None, None),
            )
        self.busy_until, self.dead_units, self.delay = 0, set(), 0
        threading.Thread(target=self.serve, daemon=True).start()

    def outputs(self, port=5020):
        return next((w[3] for w in reversed(self.writes) if w[1] == port), None)

    def serve(self):
        held = {}
        while True:
            for key, _ in self.watch.select():
                time.sleep(max(0, self.busy_until - now()))
                port, peer, unread = key.data
                if peer is None:
                    client, address = key.fileobj.accept()
                    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.watch.register(
                        client, selectors.EVENT_READ, (port, address[0], bytearray())
                    )
                    continue
                try:
                    data = key.fileobj.recv(4096)
                    if not data:
                        raise OSError
                    unread += data
                    while len(unread) >= 8 and len(unread) >= 6 + unread[5]:
                        frame = bytes(unread[: 6 + unread[5]])
                        del unread[: len(frame)]
                        if frame[6] in self.dead_units:
                            continue
                        time.sleep(self.delay)
                        function, size, answer = (
                            frame[7],
                            struct.unpack(">H", frame[10:12])[0],
                            frame[7:12],
                        )
                        if function in (3, 4):
                            words = list(held.get(port, []) if function == 3 else self.inputs(port))
                            self.reads.append((now(), port, peer, words))
                            answer = bytes([function, 2 * size]) + struct.pack(
                                ">%dH" % size, *(words + [0] * size)[:size]
                            )
                        elif function == 16:
                            held[port] = struct.unpack(">%dH" % size, frame[13:])
                            self.writes.append((now(), port, peer, held[port], frame[6]))
                        key.fileobj.send(
                            frame[:4] + struct.pack(">HB", len(answer) + 1, frame[6]) + answer
                        )
                except OSError:
                    self.watch.unregister(key.fileobj)
                    key.fileobj.close()


def modbus(port=5020, reads=1, writes=2, keys=""):
    return (
        'own_watchdog = "none"\n'
        'modbus = { address = "%s50:%d", read = { table = "input_registers", first = 0, count = %d'
        ' }, write = { table = "holding_registers", first = 0, count = %d }, watchdog_register ='
        ' "none"%s }' % (NET, port, reads, writes, keys)
    )
