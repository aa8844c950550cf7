"""A plant of real vplc processes. Each host and the field has a network namespace and a folder of
its own, on one bridge. Clients, the broker, etcd and the mock Modbus devices live in the caller's
namespace, which must be a private one.
"""

import asyncio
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
import time

from own_network import enter_own_network

# As a program, this is a mock in a network that its rig has made.
if __name__ != "__main__":
    enter_own_network()


NET = "10.77.0."
SERVICES = {
    "client": NET + "1",
    "broker": NET + "2",
    "etcd": NET + "3",
    "client2": NET + "4",
    "devices": NET + "50",
}
now = time.monotonic_ns
TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE


def sh(*words, text=None):
    subprocess.run(words, input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def wait(condition, seconds, every=0.05):
    end = time.monotonic() + seconds
    while True:
        result = condition()
        if result or time.monotonic() > end:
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
    """`body` is the description without its hosts. With `disks`, each host's folder is an ext4 of
    its own, which can lose power.
    """

    def __init__(
        self,
        vplc,
        body,
        programs,
        hosts=3,
        etcd=False,
        folder=None,
        disks=False,
        record=False,
        life=150,
        top="",
    ):
        self.vplc, self.procs, self.holders, self.mounted = os.path.abspath(vplc), {}, {}, set()
        self.keep = folder or os.environ.get("KEEP")
        self.dir = folder or tempfile.mkdtemp(prefix="vplc-history-")
        self.hosts, self.etcd, self.disks, self.record, self.life = (
            list("abcdefgh"[:hosts]),
            etcd,
            disks,
            record,
            life,
        )
        self.top = (
            'name = "mill"\n'
            + top
            + ('etcd = ["http://%s:2379"]\n' % SERVICES["etcd"] if etcd else "")
        )
        self.body, self.programs = body, programs

    def describe(self, body=None, hosts=None):
        self.put(
            "plant.toml",
            self.top
            + "".join(
                '[[host]]\nname = "%s"\naddress = "%s:4100"\n' % (h, self.ip(h))
                for h in hosts or self.hosts
            )
            + (body or self.body),
        )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.build()
        except BaseException as error:
            self.__exit__()
            give_up(repr(error))
        return self

    def __exit__(self, *_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for h in self.mounted:
            if os.path.ismount(self.path(h)):
                self.hang_disk(h, False)
        for process in [*self.procs.values(), *self.holders.values()]:
            process.kill()
            process.wait()
        for h in list(self.mounted):
            self.unmount(h)
        if not self.keep:
            shutil.rmtree(self.dir, ignore_errors=True)

    def note(self, **row):
        pass

    def wrapper(self, host):
        return []

    def ip(self, name):
        return SERVICES.get(name) or NET + (
            "100" if name == "field" else str(11 + "abcdefgh".index(name))
        )

    def path(self, *parts):
        return os.path.join(self.dir, *parts)

    def put(self, name, text):
        with open(self.path("ops", name), "w") as file:
            file.write(text)

    def build(self):
        if len(json.loads(subprocess.check_output(["ip", "-j", "route"]))) > 0:
            raise RuntimeError("this needs a fresh network namespace")
        os.makedirs(self.path("ops"))
        self.describe()
        for name, text in self.programs.items():
            self.put(name, text)
        lines = [
            "link set lo up",
            "link add sw address 02:77:00:00:00:01 type bridge mcast_snooping 0",
            "link set sw up",
        ]
        lines += ["addr add %s/24 dev sw" % ip for ip in SERVICES.values()]
        own = os.readlink("/proc/self/ns/net")
        for n in self.hosts + ["field"]:
            holder = self.holders[n] = subprocess.Popen(
                ["unshare", "--net", "sleep", str(self.life)]
            )
            wait(lambda: os.readlink("/proc/%d/ns/net" % holder.pid) != own, 10, 0.005)
            lines += [
                "link add name v%s type veth peer name eth0 netns %d" % (n, holder.pid),
                "link set dev v%s master sw up" % n,
            ]
        sh("ip", "-batch", "-", text="\n".join(lines) + "\n")
        for n in self.holders:
            sh(
                *self.inside(n),
                "ip",
                "-batch",
                "-",
                text="link set lo up\naddr add %s/24 dev eth0\nlink set eth0 up\n" % self.ip(n),
            )
        self.nft(
            """table bridge t {
            set between { type ifname . ifname; }
            set lossy { type ifname . ifname; }
            set only_tcp { type ifname . ifname; }
            set only_udp { type ifname . ifname; }
            set inward { type ifname . ipv4_addr; }
            set outward { type ipv4_addr . ifname; }
            chain f { type filter hook forward priority 0;
                ether type ip iifname . oifname @between drop
                ip protocol tcp iifname . oifname @only_tcp drop
                ip protocol udp iifname . oifname @only_udp drop
                ether type ip iifname . oifname @lossy numgen random mod 100 < 25 drop
            }
            chain i { type filter hook input priority 0; iifname . ip daddr @inward drop; }
            chain o { type filter hook output priority 0; ip saddr . oifname @outward drop; }
        }"""
        )
        check = self.cli("check")
        if check.returncode:
            raise RuntimeError(check.stdout)
        self.token = open(self.path("ops/keys/operate.token")).read().strip()
        shutil.copytree(self.path("ops"), self.path("field"))
        for h in self.hosts:
            if self.disks:
                os.makedirs(self.path(h))
                sh("truncate", "-s", "400M", self.path(h + ".img"))
                sh(
                    "mkfs.ext4",
                    "-q",
                    "-m0",
                    "-b4096",
                    "-E",
                    "lazy_itable_init=1,lazy_journal_init=1",
                    self.path(h + ".img"),
                )
                self.mount(h)
            shutil.copytree(self.path("ops"), self.path(h), dirs_exist_ok=True)
            self.cli("format", h, at=h)
            if self.disks:
                sh("sync", "-f", self.path(h))
        os.makedirs(self.path("rings"))

    def inside(self, n):
        return (
            ["nsenter", "--net=/proc/%d/ns/net" % self.holders[n].pid] if n in self.holders else []
        )

    def cli(self, command, *args, at="ops", timeout=80):
        return subprocess.run(
            [*self.inside(at), self.vplc, command, self.path(at, "plant.toml"), *args],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    # ---- processes
    def start(self, *names):
        for n in names:
            toml = self.path(n if n in self.holders else "ops", "plant.toml")
            if n == "etcd":
                client, peer = ("http://%s:%d" % (SERVICES[n], port) for port in (2379, 2380))
                words = [
                    "etcd",
                    "--name",
                    "m",
                    "--data-dir",
                    self.path("etcd"),
                    "--listen-client-urls",
                    client,
                    "--advertise-client-urls",
                    client,
                    "--listen-peer-urls",
                    peer,
                    "--initial-advertise-peer-urls",
                    peer,
                    "--initial-cluster",
                    "m=" + peer,
                ]
            elif n == "broker":
                self.put(
                    "mosquitto.conf",
                    "listener 1883 %s\nallow_anonymous true\nset_tcp_nodelay true\n" % SERVICES[n],
                )
                words = [
                    shutil.which("mosquitto") or "/usr/sbin/mosquitto",
                    "-c",
                    self.path("ops/mosquitto.conf"),
                ]
            elif n == "devices":
                words = [
                    sys.executable,
                    os.path.abspath(__file__),
                    json.dumps([n, self.path("devices.txt"), self.life]),
                ]
            elif n == "recorder":
                words = [self.vplc, "record", toml, self.path("rings"), self.path("rec")]
            elif n == "field":
                words = [self.vplc, "field", toml, n] + [
                    "--record",
                    self.path("rings"),
                ] * self.record
            else:
                words = [*self.wrapper(n), self.vplc, "host", toml, n]
            self.note(op="proc", what="start", who=n)
            with open(self.path(n + ".log"), "a") as log:
                self.procs[n] = subprocess.Popen(
                    self.inside(n) + words,
                    stdout=log,
                    stderr=log,
                    env={**os.environ, "GOMAXPROCS": "2"},
                )

    def up(self, *services, state="protected"):
        self.start(*services, *["etcd"] * self.etcd, *["recorder"] * self.record)
        time.sleep(1.5 if self.etcd else 0.3)
        self.start("field", *self.hosts)
        if not wait(lambda: self.all_are(state), 40, 0.2):
            give_up("the plant did not start: " + self.cli("status").stdout)

    def signal(self, n, number):
        self.note(op="proc", what=number.name, who=n)
        self.procs[n].send_signal(number)

    def end(self, number, *names, apart=0):
        for n in names:
            self.signal(n, number)
            time.sleep(apart)
        codes = []
        for n in names:
            codes.append(self.procs[n].wait(40))
            del self.procs[n]
            self.note(op="proc", what="ended", who=n, rc=codes[-1], sig=number.name)
        return codes

    def kill(self, *names, **more):
        return self.end(signal.SIGKILL, *names, **more)

    def term(self, *names, **more):
        return self.end(signal.SIGTERM, *names, **more)

    # ---- the network
    def nft(self, text):
        sh("nft", "-f", "-", text=text + "\n")

    def cut(self, pairs, how="between"):
        """Drops what goes from the first of each pair to the second."""
        lines = []
        for x, y in pairs:
            lines.append(
                "add element bridge t "
                + (
                    'outward { %s . "v%s" }' % (self.ip(x), y)
                    if x in SERVICES
                    else (
                        'inward { "v%s" . %s }' % (x, self.ip(y))
                        if y in SERVICES
                        else '%s { "v%s" . "v%s" }' % (how, x, y)
                    )
                )
            )
        self.note(op="cut", pairs=pairs, how=how)
        self.nft("\n".join(lines))

    def both(self, n, others=None):
        others = [x for x in [*self.holders, *SERVICES] if x != n] if others is None else others
        return [pair for x in others for pair in ((n, x), (x, n))]

    def heal(self):
        self.nft(
            "\n".join(
                "flush set bridge t " + s
                for s in "between lossy only_tcp only_udp inward outward".split()
            )
        )
        self.note(op="cut", pairs=[])

    # ---- disks
    def data(self, h):
        return self.path(h, "data", h)

    def mount(self, h):
        sh("mount", "-o", "loop,noinit_itable", self.path(h + ".img"), self.path(h))
        self.mounted.add(h)

    def unmount(self, h):
        wait(
            lambda: subprocess.run(["umount", self.path(h)], stderr=subprocess.DEVNULL).returncode
            == 0,
            10,
        )
        self.mounted.discard(h)

    def hang_disk(self, h, hung=True):
        assert os.path.ismount(self.path(h))
        subprocess.run(
            ["fsfreeze", "-f" if hung else "-u", self.path(h)], stderr=subprocess.DEVNULL
        )

    # ---- clients
    def call(self, host, method, path, body=None, key=None, timeout=8, user=None):
        """Gives (HTTP status, JSON), or (0, the error). A path with no leading slash is under
        /v1/controllers/.
        """
        headers = {
            "Authorization": "Bearer " + self.token,
            **({"Idempotency-Key": key} if key else {}),
            **({"Vplc-User": user} if user else {}),
        }
        connection = http.client.HTTPSConnection(self.ip(host), 4100, timeout=timeout, context=TLS)
        try:
            connection.request(
                method, path if path[0] == "/" else "/v1/controllers/" + path, body, headers
            )
            reply = connection.getresponse()
            return reply.status, json.loads(reply.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def read(self, host, name, *tags, **more):
        code, reply = self.call(host, "GET", "%s/tags/%s" % (name, ";".join(tags)), **more)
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
        """Ends the recording, and gives the name of a file with what the couplers did."""
        time.sleep(0.3)
        self.term("recorder")
        with open(self.path("trace.csv"), "w") as out, open(self.path("trace.err"), "w") as err:
            subprocess.run([self.vplc, "trace", self.path("rec")], stdout=out, stderr=err)
        return self.path("trace.csv")


COUNTER = """PROGRAM Counter
VAR
    QScans AT %QD0 : DINT; QRun AT %QD4 : DINT; In AT %IX0.0 : BOOL; Boom : BOOL; Zero : DINT; F : DINT; Was : BOOL;
END_VAR
VAR RETAIN
    Scans : DINT; Run : BOOL; Setpoint : INT; Deposit : DINT; Total : DINT; Edges : DINT;
END_VAR
    Scans := Scans + 1; Total := Total + Deposit; Deposit := 0;
    IF Boom THEN Scans := Scans / Zero; END_IF;
    IF In <> Was THEN Edges := Edges + 1; END_IF; Was := In;
    QScans := Scans; QRun := BOOL_TO_DINT(Run);
END_PROGRAM
"""  # noqa: E501


def controller(name="k0", keys="", segments=(['"4/8"'],), period="50ms", watchdog="400ms"):
    text = '[[controller]]\nname = "%s"\nperiod = "%s"\nprogram = "p.st"\nwatchdog = "%s"\n%s\n' % (
        name,
        period,
        watchdog,
        keys,
    )
    for n, couplers in enumerate(segments):
        text += '[[controller.segment]]\naddress = "%s100:%d"\ncouplers = [%s]\n' % (
            NET,
            4200 + 10 * int(name[1:]) + n,
            ", ".join(couplers),
        )
    return text


def small(vplc, body=None, **more):
    return Plant(vplc, body or controller(), {"p.st": COUNTER}, **more)


# ---- as much of Sparkplug B as the tests need
def varint(n):
    out = b""
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def command(*pairs, **values):
    out = b"\x08" + varint(int(time.time() * 1000))
    for name, v in [*values.items(), *pairs]:
        m = b"\x0a" + varint(len(name)) + name.encode()
        m += (
            b"\x20\x0b\x70" + varint(int(v))
            if isinstance(v, bool)
            else b"\x20\x03\x50" + varint(v & 0xFFFFFFFF)
        )
        out += b"\x12" + varint(len(m)) + m
    return out


def serve_devices(log_name, life):
    """Mock Modbus devices at ports 5020 to 5027. Input registers are a clock in ms, low word first.
    Discrete input 0 changes every 100 ms. The log has: time, port, what, sender, connection,
    outputs (low byte first).
    """
    log, watch, count, end = (
        open(log_name, "a", buffering=1),
        selectors.DefaultSelector(),
        0,
        time.monotonic() + life,
    )
    for port in range(5020, 5028):
        server = socket.create_server((SERVICES["devices"], port))
        # The kernel's time of arrival, so that this process's own pauses reorder nothing.
        server.setsockopt(socket.SOL_SOCKET, 35, 1)
        watch.register(server, selectors.EVENT_READ, (port, None, None, None))
    while time.monotonic() < end:
        for key, _ in watch.select(1):
            port, peer, number, unread = key.data
            if peer is None:
                client, address = key.fileobj.accept()
                client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                count += 1
                watch.register(client, selectors.EVENT_READ, (port, address[0], count, bytearray()))
                continue
            try:
                data, extra, _, _ = key.fileobj.recvmsg(4096, 64)
                if not data:
                    raise OSError
                came = now()
                if extra:
                    seconds, ns = struct.unpack("qq", extra[0][2])
                    came -= max(0, time.time_ns() - seconds * 10**9 - ns)
                unread += data
                while len(unread) >= 8 and len(unread) >= 6 + unread[5]:
                    frame = bytes(unread[: 6 + unread[5]])
                    del unread[: len(frame)]
                    function, size, answer = (
                        frame[7],
                        struct.unpack(">H", frame[10:12])[0],
                        frame[7:12],
                    )
                    ms = now() // 10**6
                    if function in (3, 4):
                        answer = (
                            bytes([function, 2 * size])
                            + struct.pack(">HH", ms & 65535, ms >> 16 & 32767).ljust(
                                2 * size, b"\0"
                            )[: 2 * size]
                        )
                    elif function in (1, 2):
                        answer = bytes([function, (size + 7) // 8, ms // 100 % 2]).ljust(
                            2 + (size + 7) // 8, b"\0"
                        )
                        log.write(
                            "%d %d bit %s %d %02x\n" % (came, port, peer, number, ms // 100 % 2)
                        )
                    elif function == 16:
                        outputs = struct.pack(
                            "<%dH" % size, *struct.unpack(">%dH" % size, frame[13:])
                        )
                        log.write(
                            "%d %d write %s %d %s\n" % (came, port, peer, number, outputs.hex())
                        )
                    key.fileobj.send(
                        frame[:4] + struct.pack(">HB", len(answer) + 1, frame[6]) + answer
                    )
            except OSError:
                watch.unregister(key.fileobj)
                key.fileobj.close()


async def flood(ip, token, writers, life):
    """Each writer sets k0.Setpoint again as soon as it has its answer."""
    request = (
        "PUT /v1/controllers/k0/tags/Setpoint HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer"
        " %s\r\nContent-Length: 1\r\n\r\n1" % token
    ).encode()
    end = time.monotonic() + life

    async def writer():
        while time.monotonic() < end:
            try:
                reader, out = await asyncio.open_connection(
                    ip, 4100, ssl=TLS, local_addr=(SERVICES["client2"], 0)
                )
                while time.monotonic() < end:
                    out.write(request)
                    await reader.readuntil(b"}")
            except (OSError, EOFError):
                await asyncio.sleep(0.1)

    await asyncio.gather(*(writer() for _ in range(writers)))


async def delay(ips, seconds, life):
    """A slow link: port 4100 + 10 n of the clients' address leads to the nth of `ips`, and all
    bytes take so long each way.
    """

    async def carry(reader, out):
        later = asyncio.get_running_loop().call_later
        try:
            while data := await reader.read(65536):
                later(seconds, out.write, data)
        except OSError:
            pass
        later(seconds, out.close)

    for n, ip in enumerate(ips):

        async def join(reader, out, ip=ip):
            far = await asyncio.open_connection(ip, 4100)
            await asyncio.gather(carry(reader, far[1]), carry(far[0], out))

        await asyncio.start_server(join, SERVICES["client"], 4100 + 10 * n)
    await asyncio.sleep(life)


if __name__ == "__main__":
    job, *words = json.loads(sys.argv[1])
    (
        serve_devices(*words)
        if job == "devices"
        else asyncio.run({"flood": flood, "delay": delay}[job](*words))
    )
