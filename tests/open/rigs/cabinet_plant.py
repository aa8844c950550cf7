"""Hosts in network namespaces of their own, and a cabinet of mock PROFINET stations, EtherNet/IP
adapters and Modbus devices.

The caller's namespace is the switches: "plant" joins the hosts, and "io" joins them to the cabinet.
Each device has 8 bytes of inputs: the time of the sample in ms, and a word that a test may set (at
first the device's number). It has 16 bytes of outputs: the scan's count, the device's number, the
time that the scan saw, and the status byte that it saw.
"""

import heapq
import itertools
import json
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time

from own_network import enter_own_network

# As a program, this is a mock in a network that its rig has made.
if __name__ != "__main__":
    enter_own_network()


CONTROL = "--control" in sys.argv
now = time.monotonic
PROGRAM = """PROGRAM Line
VAR
    Out AT %QD0 : ARRAY[0..255] OF UDINT;
    In AT %ID0 : ARRAY[0..127] OF UDINT;
    St AT %IB600 : ARRAY[0..63] OF BYTE;
    (*VARS*)
END_VAR
VAR RETAIN Scans : UDINT; END_VAR
VAR_TEMP K : INT; END_VAR
    Scans := Scans + 1;
    FOR K := 0 TO 63 DO
        Out[4 * K] := Scans;
        Out[4 * K + 1] := INT_TO_UDINT(K) + 256 * In[2 * K + 1];
        Out[4 * K + 2] := In[2 * K];
        Out[4 * K + 3] := BYTE_TO_UDINT(St[K]);
    END_FOR;
    (*CODE*)
END_PROGRAM
"""


def program(variables="", code=""):
    return PROGRAM.replace("(*VARS*)", variables).replace("(*CODE*)", code)


# It also counts the pulses of each device's input bit 32, and sends that count above the status
# byte.


def stamp(t=None):
    return int((now() if t is None else t) * 1000) % 2**32


def ip_of(k):
    return "198.18.1.%d" % (60 + k)


def controller(name="line", period="20ms", keys=""):
    return '\n[[controller]]\nname = "%s"\nprogram = "p.st"\nperiod = "%s"\n%s\n' % (
        name,
        period,
        keys,
    )


def head(k, keys, status=True, name=None):
    return '\n[[controller.device]]\nname = "%s"\ninputs_at = %d\noutputs_at = %d\n%s%s\n' % (
        name or "d%d" % k,
        8 * k,
        16 * k,
        "status_at = %d\n" % (600 + k) if status else "",
        keys,
    )


def station(k, keys="", more="", status=True, ip=None, station=None, record=1, name=None):
    return (
        head(k, keys, status, name)
        + """[controller.device.profinet]
station = "%s"
address = "%s"
vendor_id = 1
device_id = 2
submodules = [
  { slot = 0, module_id = 1, submodule_id = 1 },
  { slot = 1, module_id = 5, submodule_id = 1, inputs = 8, records = [{ index = 1, data = [%d] }] },
  { slot = 2, module_id = 6, submodule_id = 1, outputs = 16 },
]
%s
"""
        % (station or "station-%d" % k, ip or ip_of(k), record, more)
    )


def adapter(k, keys="", more="", status=True, originator="198.18.1.200", ip=None, name=None):
    return (
        head(k, "inputs = 8\noutputs = 16\n" + keys, status, name)
        + """[controller.device.enip]
address = "%s:44818"
originator = "%s"
input_assembly = 100
output_assembly = 150
config_assembly = 151
%s
"""
        % (ip or ip_of(k), originator, more)
    )


def modbus(k, keys="", more="", status=True, name=None):
    if "own_watchdog" not in keys:
        keys += '\nown_watchdog = "none"'
    return (
        head(k, keys, status, name)
        + """[controller.device.modbus]
address = "%s:502"
read = { table = "input_registers", first = 0, count = 4, word_order = "low_first" }
write = { table = "holding_registers", first = 0, count = 8, word_order = "low_first" }
watchdog_register = "none"
%s
"""
        % (ip_of(k), more)
    )


def give_up(why):
    print("could not set up:", why)
    sys.exit(2)


def verdict(bad, expected, got):
    print("expected %s; got %s" % (expected, got))
    sys.exit(1 if bad else 0)


def wait(condition, seconds, step=0.1):
    end = now() + seconds
    while now() < end:
        if value := condition():
            return value
        time.sleep(step)
    return False


def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Machine:
    def __init__(self):
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.holder.stdout.readline() or give_up("no network namespace")
        self.enter = ["nsenter", "--net=/proc/%d/ns/net" % self.holder.pid]

    def run(self, *words, text=None):
        return subprocess.run(
            [*self.enter, *words], input=text, text=True, check=True, stdout=subprocess.PIPE
        ).stdout

    def ip(self, *commands):
        self.run("ip", "-batch", "-", text="\n".join(commands))


class Plant:
    """`devices` has a letter for each mock: p for a station, e for an adapter, m for a Modbus
    device, and - for none.
    """

    wrapper = ()

    def __init__(self, controllers, devices, hosts="abc", program=PROGRAM, top="", others=""):
        if subprocess.run(["ip", "route"], capture_output=True).stdout:
            give_up("run it in a fresh network namespace")
        self.vplc = os.path.abspath(sys.argv[1])
        self.dir = tempfile.mkdtemp(prefix="vplc-outside-")
        self.toml, self.hosts, self.procs, self.top = self.dir + "/plant.toml", list(hosts), {}, top
        self.machines, self.events, self.others = {}, [], list(others)
        self.first = controllers, devices, program

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            self.build(*self.first)
        except BaseException:
            self.__exit__()
            raise
        return self

    def build(self, controllers, devices, program):
        for net, switch in enumerate(("plant", "io")):
            ip(
                "link add %s address 02:00:00:00:00:6%d up type bridge mcast_snooping 0"
                % (switch, net),
                "address add 198.18.%d.250/24 dev %s" % (net, switch),
            )
        for name in self.hosts + self.others + ["cab"]:
            self.machines[name] = Machine()
            for net, switch in enumerate(("plant", "io")):
                if name != "cab" or net:
                    self.cable(name, switch)
        cab = self.machines["cab"]
        cab.ip(
            "link set io promisc on",
            "route add 224.0.0.0/4 dev io",
            *(
                "address add %s/24 dev io" % ip_of(k)
                for k, kind in enumerate(devices)
                if kind in "em"
            ),
        )
        self.describe(controllers)
        self.put("p.st", program)
        self.put("devices.log", "")
        self.log_file = open(self.dir + "/devices.log")
        self.mock = self.procs["mock"] = subprocess.Popen(
            [
                *cab.enter,
                sys.executable,
                os.path.abspath(__file__),
                self.dir + "/devices.log",
                devices,
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.mock.stdout.readline() or give_up("no mock")
        self.check = self.cli("check")

    def cable(self, name, switch):
        machine, net = self.machines[name], int(switch == "io")
        ip(
            "link add %s-%s type veth peer name %s address 02:00:00:00:0%d:%02x netns %d"
            % (switch, name, switch, net + 1, self.number(name), machine.holder.pid),
            "link set %s-%s master %s up" % (switch, name, switch),
        )
        machine.ip(
            "address add 198.18.%d.%d/24 dev %s" % (net, self.number(name), switch),
            "link set %s up" % switch,
        )

    def __exit__(self, *_):
        for name in list(self.procs):
            self.kill(name)
        for name, machine in self.machines.items():
            subprocess.run(
                ["ip", "-force", "-batch", "-"],
                text=True,
                capture_output=True,
                input="".join("link del %s-%s\n" % (s, name) for s in ("plant", "io")),
            )
            machine.holder.kill()
            machine.holder.wait()
        subprocess.run(
            ["ip", "-force", "-batch", "-"],
            input="link del plant\nlink del io\n",
            text=True,
            capture_output=True,
        )
        if os.environ.get("KEEP"):
            print("kept", self.dir, file=sys.stderr)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    @staticmethod
    def number(name):
        return 50 if name == "cab" else ord(name) - ord("a") + 1

    def describe(self, controllers):
        self.put(
            "plant.toml",
            'name = "works"\n'
            + self.top
            + "".join(
                '[[host]]\nname = "%s"\naddress = "198.18.0.%d:4100"\n' % (h, self.number(h))
                for h in self.hosts
            )
            + controllers,
        )

    def put(self, name, text):
        with open(self.dir + "/" + name, "w") as f:
            f.write(text)

    def cli(self, command, *args, timeout=80):
        done = subprocess.run(
            [*self.wrapper, self.vplc, command, self.toml, *args],
            text=True,
            timeout=timeout,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        if os.environ.get("SHOW") and "--json" not in args:
            print("$", command, *args, "->", done.returncode, done.stdout.rstrip(), flush=True)
        return done

    def start(self, *hosts, wrapper=(), options=()):
        for h in hosts:
            if not os.path.exists("%s/%s.log" % (self.dir, h)):
                self.cli("format", h)
            with open("%s/%s.log" % (self.dir, h), "a") as log:
                self.procs[h] = subprocess.Popen(
                    [*self.machines[h].enter, *wrapper, self.vplc, "host", self.toml, h, *options],
                    stdout=log,
                    stderr=log,
                )

    def etcd(self):
        url = "http://198.18.0.250:2379"
        self.procs["etcd"] = subprocess.Popen(
            [
                "etcd",
                "--data-dir",
                self.dir + "/etcd",
                "--listen-client-urls",
                url,
                "--advertise-client-urls",
                url,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={**os.environ, "GOMAXPROCS": "2"},
        )
        time.sleep(1.5)
        wait(lambda: "etcd does not serve" not in self.cli("check").stdout, 15, 0.5)
        self.check = self.cli("check")

    def up(self, silent=0):
        if self.check.returncode:
            give_up(self.check.stdout.strip())
        self.start(*self.hosts)
        self.whole(silent) or give_up("the plant did not start: " + self.cli("status").stdout)

    def whole(self, silent=0, seconds=30):
        def is_whole():
            each = self.status()["controllers"]
            return each and all(
                c["state"] == ("protected" if c.get("standbys_wanted", 1) else "degraded")
                and len(c.get("silent_couplers", [])) <= silent
                for c in each
            )

        return wait(is_whole, seconds)

    def signal(self, name, number):
        self.procs[name].send_signal(number)

    def kill(self, *names):
        for name in names:
            self.procs[name].kill()
        for name in names:
            self.procs.pop(name).wait()

    def plug(self, name, *switches):
        ip(*("link set %s-%s master %s" % (s, name, s) for s in switches))

    def drop(self, *rules):
        """From now on the switches drop just the frames that match one of these nft rules."""
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=(
                "table bridge t\ndelete table bridge t\ntable bridge t {\n chain i {\n type filter"
                " hook forward priority 0;\n%s }\n}\n"
            )
            % "".join(" %s drop\n" % rule for rule in rules),
        )

    def status(self):
        try:
            text = self.cli("status", "--json").stdout
            return json.JSONDecoder().raw_decode(text[text.index("{"):])[0]
        except ValueError:
            return {"controllers": [], "hosts": []}

    def state(self, name="line"):
        return next((c for c in self.status()["controllers"] if c["name"] == name), {})

    def primary(self, name="line"):
        return self.state(name).get("primary")

    def alarms(self):
        status = self.status()
        return [
            alarm
            for each in status["hosts"] + status["controllers"]
            for alarm in each.get("alarms", [])
        ]

    def read(self, *tags, name="line"):
        return [line.split()[-1] for line in self.cli("read", name, *tags).stdout.splitlines()]

    def reset(self, name="line"):
        wait(lambda: self.cli("reset", name).returncode == 0, 10, 0.3) or give_up("no reset")

    def set(self, k, **settings):
        """Sets attributes of a mock device. `do` names a method to call."""
        self.mock.stdin.write((json.dumps([k, settings]) + "\n").encode())
        self.mock.stdin.flush()
        self.mock.stdout.readline()

    def log(self, k=None, since=0, what=None):
        while True:
            at, line = self.log_file.tell(), self.log_file.readline()
            if not line.endswith("\n"):
                self.log_file.seek(at)
                break
            self.events.append(json.loads(line))
        return [
            e
            for e in self.events
            if e["t"] >= since and k in (None, e["k"]) and what in (None, e["what"])
        ]

    def outputs(self, k, since=0):
        """Each change of its terminals. `scan` is 0 while they are off."""
        return self.log(k, since, "out")

    def scan_at(self, k):
        taken = self.outputs(k)
        return taken[-1]["scan"] if taken else 0

    def runs(self, k, seconds=10):
        return wait(lambda: any(e["scan"] for e in self.outputs(k, now() - 0.3)), seconds)

    def text(self, name):
        with open("%s/%s.log" % (self.dir, name)) as f:
            return f.read()

    def thread(self, host, name):
        return next(tid for tid, each in self.threads(host).items() if each == name)

    def threads(self, host):
        folder = "/proc/%d/task/" % self.procs[host].pid
        found = {}
        for tid in os.listdir(folder):
            try:
                with open(folder + tid + "/comm") as f:
                    found[int(tid)] = f.read().strip()
            except OSError:
                pass
        return found


# Takes a CPU from some threads, as a stalled virtual CPU or a thread of higher priority does. With
# a port, it begins
# just as a packet of outputs for that address has passed there.
HOG = """
import os, socket, sys, time
cpu, seconds, port, address = int(sys.argv[2]), float(sys.argv[3]), *sys.argv[4:]
before = {int(tid): os.sched_getaffinity(int(tid)) for tid in sys.argv[1].split()}
for tid in before:
    os.sched_setaffinity(tid, {cpu})
os.sched_setaffinity(0, {cpu})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
time.sleep(0.05)
if port:
    import ctypes, struct
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    at, wanted = (30, int.from_bytes(socket.inet_aton(address), "big")) if "." in address else (2, int(address, 16))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in (
        (0x20, 0, 0, at), (0x15, 0, 1, wanted), (6, 0, 0, 99), (6, 0, 0, 0))))
    tap.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 4, ctypes.addressof(code)))
    tap.bind((port, 3))
    tap.settimeout(2)
    tap.recv(99)
began = time.monotonic()
while time.monotonic() < began + seconds:
    pass
for tid, cpus in before.items():
    os.sched_setaffinity(tid, cpus)
print(began, flush=True)
os._exit(0)
"""  # noqa: E501


def starve(tids, cpu, seconds, port="", address=""):
    """Gives the time at which it began."""
    done = subprocess.run(
        [
            sys.executable,
            "-c",
            HOG,
            " ".join(map(str, tids)),
            str(cpu),
            str(seconds),
            port,
            address,
        ],
        capture_output=True,
        text=True,
    )
    return float(done.stdout) if done.returncode == 0 else None


def spare_cpu():
    """From now on this process and its children keep off it."""
    *others, cpu = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others or give_up("it needs two CPUs"))
    return cpu


def age(event):
    """Of the inputs behind these outputs, in ms."""
    return (stamp(event["t"]) - event["seen"]) % 2**32


# The rest runs in the cabinet.

QUEUE, ORDER, READERS = [], itertools.count(), {}


def later(t, work):
    heapq.heappush(QUEUE, (t, next(ORDER), work))


class Device:
    """Settings: off (it says and hears nothing), holds (its fault action keeps the outputs), word
    (its second input word).

    With `pulses_every` and `pulse_length`, in samples, bit 0 of that word pulses until it `rests`,
    and its upper bytes count that.
    """

    def __init__(self, k):
        self.k, self.ip, self.word, self.off, self.holds, self.terminals = (
            k,
            ip_of(k),
            k,
            False,
            False,
            bytes(16),
        )
        self.pulses_every = self.pulse_length = self.samples = self.pulses = self.rests = 0

    def note(self, what, t=None, **more):
        LOG.write(json.dumps({"t": t or now(), "k": self.k, "what": what, **more}) + "\n")

    def sample(self):
        if self.pulses_every:
            self.samples += 1
            level = int(self.samples % self.pulses_every < self.pulse_length and not self.rests)
            self.pulses += level > self.word % 2
            self.word = self.pulses << 8 | level
        return struct.pack("<II", stamp(), self.word)

    def apply(self, data, t=None, **more):
        if data != self.terminals:
            self.terminals = data
            scan, tag, seen, status = struct.unpack("<4I", data)
            self.note(
                "out", t, scan=scan, to=tag % 256, word=tag // 256, seen=seen, status=status, **more
            )

    def fault(self):
        if not self.holds:
            self.apply(bytes(16))


def checksum(data):
    total = sum(struct.unpack(">%dH" % ((len(data) + 1) // 2), data + b"\0" * (len(data) % 2)))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return struct.pack(">H", ~total & 0xFFFF)


def block(kind, content):
    return struct.pack(">HHH", kind, len(content) + 2, 0x100) + content


def blocks(data):
    while len(data) >= 6:
        kind, size = struct.unpack_from(">HH", data)
        yield kind, data[6:4 + size]
        data = data[4 + size:]


class Station(Device):
    """A PROFINET station with a MAC address and an IP stack of its own.

    Settings: delay (s that all its frames wait in a queue), bad (it marks its inputs as bad),
    refuses (it marks its outputs as not taken), mute (it sends no cyclic frames), deaf (it gets
    none), name, address, mask, speed (of its timer), slow (s from its parameters until it is
    ready), diagnoses (channels of slot 1 with a broken wire), grade (0 for faults, 0x200 for
    maintenance), busy (so many reads of those are refused).
    """

    def __init__(self, k):
        super().__init__(k)
        self.mac, self.name, self.address, self.ar = (
            bytes([2, 0xAA, 0, 0, 0, k + 1]),
            "station-%d" % k,
            "0.0.0.0",
            None,
        )
        self.delay, self.bad, self.refuses, self.mute, self.deaf, self.left_at = (
            0,
            False,
            False,
            False,
            False,
            0,
        )
        self.speed, self.slow, self.diagnoses, self.grade, self.busy, self.mask = (
            1,
            0,
            [],
            0,
            0,
            "0.0.0.0",
        )

    def send(self, to, kind, data):
        frame = (to + self.mac + struct.pack(">H", kind) + data).ljust(60, b"\0")
        self.left_at = max(self.left_at, now() + self.delay)
        later(self.left_at, lambda: RAW.send(frame)) if self.left_at > now() else RAW.send(frame)

    def send_ip(self, mac, to, protocol, data, tos=0):
        if any(
            (a ^ b) & m
            for a, b, m in zip(to, socket.inet_aton(self.address), socket.inet_aton(self.mask))
        ):
            return  # It has no router.
        header = struct.pack(
            ">BBHIBBH4s4s",
            0x45,
            tos,
            20 + len(data),
            0,
            64,
            protocol,
            0,
            socket.inet_aton(self.address),
            to,
        )
        self.send(mac, 0x800, header[:10] + checksum(header) + header[12:] + data)

    def send_udp(self, mac, to, port, data):
        self.send_ip(mac, to, 17, struct.pack(">HHHH", 34964, port, 8 + len(data), 0) + data)

    def hear(self, to, sender, kind, data, t):
        own = socket.inet_aton(self.address)
        if self.off:
            return
        if kind == 0x806 and data[6:8] == b"\0\1" and data[24:28] == own != bytes(4):
            self.send(sender, 0x806, data[:6] + b"\0\2" + self.mac + own + data[8:18])
        elif kind == 0x800 and to == self.mac and data[16:20] == own:
            body = data[20:int.from_bytes(data[2:4], "big")]
            if data[9] == 1 and body[0] == 8:
                self.send_ip(
                    sender, data[12:16], 1, b"\0\0" + checksum(body[4:]) + body[4:], data[1]
                )
            elif data[9] == 17 and body[2:4] == b"\x88\x94":
                self.call(sender, data[12:16], int.from_bytes(body[:2], "big"), body[8:])
        elif kind == 0x8892:
            frame_id = int.from_bytes(data[:2], "big")
            if (
                frame_id == 0xFEFE
                and data[12:14] == b"\2\2"
                and data[16:16 + int.from_bytes(data[14:16], "big")] == self.name.encode()
            ):
                self.dcp(
                    sender,
                    0xFEFF,
                    data,
                    (0x202, b"\0\0" + self.name.encode()),
                    (0x203, struct.pack(">HHH", 0, 1, 2)),
                    (0x102, b"\0\1" + own + socket.inet_aton(self.mask) + bytes(4)),
                )
            elif to != self.mac:
                return
            elif frame_id == 0xFEFD and data[12:14] == b"\1\2":
                if not self.ar:
                    self.address, self.mask = socket.inet_ntoa(data[18:22]), socket.inet_ntoa(
                        data[22:26]
                    )
                    self.note("address", address=self.address)
                    self.send(
                        b"\xff" * 6,
                        0x806,
                        bytes.fromhex("0001080006040001")
                        + self.mac
                        + data[18:22]
                        + bytes(6)
                        + data[18:22],
                    )
                self.dcp(sender, 0xFEFD, data, (0x504, b"\1\2" + (b"\6" if self.ar else b"\0")))
            elif self.ar and sender == self.ar["mac"]:
                if frame_id == self.ar["out_id"]:
                    self.consume(data[2:], t)
                elif (
                    frame_id in (0xFC01, 0xFE01)
                    and data[6] == 0x14
                    and data[4:6] == self.ar["their_end"]
                ):
                    self.end("aborted")
                elif frame_id == 0xFE01:
                    self.take_reply(data[6], *struct.unpack_from(">HH", data, 8))

    # As in p-net, an alarm is repeated until its receipt comes, and the next waits for its answer,
    # for however long.

    def send_alarm_frame(self, kind, number, content=b""):
        self.send(
            self.ar["mac"],
            0x8892,
            b"\xfe\x01"
            + self.ar["their_end"]
            + struct.pack(
                ">HBBHHH",
                7,
                kind,
                0x11 if kind == 0x11 else 1,
                number,
                self.ar["heard"],
                len(content),
            )
            + content,
        )

    def alarm(self, kind=1):
        if self.ar:
            self.ar["alarms"].append(kind)
            self.next_alarm(self.ar)

    def next_alarm(self, ar):
        def repeat(tries, number):
            if ar is self.ar and ar["unreceived"] and ar["number"] == number:
                if tries > ar["retries"]:
                    return self.end("no receipt")
                self.send_alarm_frame(
                    0x11,
                    number,
                    block(2, struct.pack(">HIHHIIH", kind, 0, 1, 1, 5, 1, number % 2048)),
                )
                later(now() + ar["patience"], lambda: repeat(tries + 1, number))

        if ar["alarms"] and not ar["unanswered"]:
            kind, ar["number"] = ar["alarms"].pop(0), (
                0xFFFF if ar["number"] == 0xFFFE else (ar["number"] + 1) % 0x8000
            )
            ar["unanswered"] = ar["unreceived"] = True
            self.note("alarm", kind=kind)
            repeat(0, ar["number"])

    def take_reply(self, kind, number, heard):
        ar = self.ar
        if heard == ar["number"] and ar["unreceived"]:
            ar["unreceived"] = False
            self.note("receipt")
        if kind == 0x11:
            is_new = number == (0xFFFF if ar["heard"] == 0xFFFE else (ar["heard"] + 1) % 0x8000)
            if is_new:
                ar["heard"], ar["unanswered"] = number, False
                self.note("answer")
            self.send_alarm_frame(0x13, ar["number"])
            self.next_alarm(ar)

    def pull(self):
        self.bad = True
        self.alarm(3)

    def plug(self):
        """The module's data stay bad until it has had its parameters."""
        self.needs_record = True
        self.alarm(4)

    def dcp(self, to, frame_id, asked, *values):
        body = b"".join(
            struct.pack(">HH", option, len(value)) + value + bytes(len(value) % 2)
            for option, value in values
        )
        self.send(
            to,
            0x8892,
            struct.pack(">HBB4sHH", frame_id, asked[2], 1, asked[4:8], 0, len(body)) + body,
        )

    def call(self, mac, peer, port, packet):
        if packet[1] == 2 and self.ar:
            self.ar["runs"] = True
        if packet[1] != 0:
            return
        operation, asked, status, answer = (
            int.from_bytes(packet[68:70], "big"),
            packet[100:],
            0,
            b"",
        )
        if self.ar and self.ar["last"][0] == packet:
            return self.send_udp(mac, peer, port, self.ar["last"][1])
        if self.ar and operation != 5:
            self.ar["called"] = now()
        if operation == 0:
            status, answer = (0xDB814004, b"") if self.ar else (0, self.connect(asked))
        elif operation == 3:
            self.note("record", data=list(asked[64:]))
            answer = block(0x8008, asked[6:64])
            if vars(self).pop("needs_record", False):
                self.bad = False
        elif operation in (2, 5):
            found = b"".join(
                struct.pack(">HHH", channel, 0x2800 | self.grade, 6) for channel in self.diagnoses
            )
            found = found and block(0x10, struct.pack(">5H", 1, 1, 0x8000, 0x0800, 0x8000) + found)
            answer = block(0x8009, asked[6:36] + struct.pack(">I24x", len(found))) + found
            if self.busy:
                self.busy, status = self.busy - 1, 0xDE80C200
            self.note("read", status=status)
        elif operation == 4 and self.ar:
            answer = block(0x8110, asked[6:28] + b"\0\x08\0\0")
            later(
                now() + 0.002 + self.slow, lambda ar=self.ar: self.say_ready(ar, mac, peer, packet)
            )
        body = struct.pack(">5I", status, len(answer), 4000, 0, len(answer)) + answer
        reply = packet[:1] + b"\2\x28" + packet[3:74] + struct.pack(">H4x", len(body)) + body
        if self.ar and operation != 5 and not status:
            self.ar["last"] = packet, reply
        self.send_udp(mac, peer, port, reply)

    def say_ready(self, ar, mac, peer, like):
        if ar is not self.ar or ar["runs"]:
            return
        ready = block(0x112, b"\0\0" + ar["id"] + ar["session"] + b"\0\0\0\2\0\0")
        body = struct.pack(">5I", 4000, len(ready), 4000, 0, len(ready)) + ready
        self.send_udp(
            mac,
            peer,
            34964,
            like[:40] + ar["id"] + like[56:74] + struct.pack(">H4x", len(body)) + body,
        )
        later(now() + 1, lambda: self.say_ready(ar, mac, peer, like))

    def connect(self, asked):
        ar, answer = {
            "out_id": 0x8000 + random.randrange(0x3000),
            "taken": None,
            "runs": False,
            "last": (None, None),
        }, b""
        ar.update(
            alarms=[], number=0xFFFE, heard=0xFFFE, unanswered=False, unreceived=False, called=now()
        )
        for kind, data in blocks(asked):
            if kind == 0x101:
                ar.update(
                    id=data[2:18],
                    session=data[18:20],
                    mac=data[20:26],
                    activity=int.from_bytes(data[46:48], "big") / 10,
                )
                answer += block(0x8101, data[:20] + self.mac + b"\x88\x92")
            elif kind == 0x102:
                way, size, frame_id, clock, ratio, hold = struct.unpack_from(">H8xHHHH10xH", data)
                count = int.from_bytes(data[44:46], "big")
                places = {
                    slot: at
                    for slot, _, at in struct.iter_unpack(">HHH", data[46:46 + 6 * count])
                }
                receipts = {
                    slot: at for slot, _, at in struct.iter_unpack(">HHH", data[48 + 6 * count:])
                }
                ar[way] = size, places, receipts
                if way == 1:
                    ar.update(
                        in_id=frame_id,
                        step=clock * ratio,
                        cycle=clock * ratio / 32000 / self.speed,
                        timeout=hold * clock * ratio / 32000,
                    )
                answer += block(
                    0x8102, struct.pack(">HHH", way, way, frame_id if way == 1 else ar["out_id"])
                )
            elif kind == 0x103:
                ar.update(
                    their_end=data[12:14],
                    patience=int.from_bytes(data[8:10], "big") / 10,
                    retries=int.from_bytes(data[10:12], "big"),
                )
                answer += block(0x8103, struct.pack(">HHH", 1, 7, 200))
        ar.update(due=now(), counter=0, ends=now() + 10)
        self.ar = ar
        self.note("opened", timeout=ar["timeout"], controller=ar["mac"].hex())
        later(now() + 0.001, lambda: self.produce(ar))
        return answer

    def produce(self, ar):
        if ar is not self.ar:
            return
        if now() >= ar["ends"]:
            read_cable()
        if ar is self.ar and now() >= ar["ends"]:
            return self.end("timed out")
        if ar is self.ar and not ar["runs"] and now() >= ar["called"] + ar["activity"]:
            self.send_alarm_frame(0x14, 0xFFFE, bytes.fromhex("CF81FD06"))
            return self.end("no call came")
        if ar is not self.ar:
            return
        size, places, receipts = ar[1]
        data = bytearray(size)
        data[places[0]] = 0x80
        data[places[1]:places[1] + 9] = (
            b"\xee" * 8 + b"\0" if self.bad else self.sample() + b"\x80"
        )
        data[receipts[2]] = 0 if self.refuses else 0x80
        if not (self.mute or self.off):
            self.send(
                ar["mac"],
                0x8892,
                struct.pack(">H", ar["in_id"])
                + data
                + struct.pack(
                    ">HBB", ar["counter"], 0x15 if self.diagnoses and not self.grade else 0x35, 0
                ),
            )
        while True:
            ar["due"], ar["counter"] = ar["due"] + ar["cycle"], (ar["counter"] + ar["step"]) % 65536
            if ar["due"] > now():
                return later(ar["due"], lambda: self.produce(ar))

    def consume(self, data, t):
        ar = self.ar
        size, places, _ = ar[2]
        counter, status = struct.unpack_from(">HB", data, size)
        if self.deaf:
            return
        if t > ar["ends"]:
            return self.end("timed out")
        if ar["taken"] is not None and not 0 < (counter - ar["taken"]) % 65536 <= 61440:
            return self.note("ignored", t, counter=counter, last=ar["taken"])
        ar["taken"], ar["ends"] = counter, t + ar["timeout"]
        if status & 0x10 and data[places[2] + 16] & 0x80 and not self.refuses:
            self.apply(data[places[2]:places[2] + 16], t)
        else:
            self.fault()

    def end(self, why):
        if self.ar and why == "timed out" and not self.off:
            self.send(
                self.ar["mac"],
                0x8892,
                b"\xfe\x01"
                + self.ar["their_end"]
                + struct.pack(">HBBHHHI", 7, 0x14, 1, 0xFFFE, 0xFFFE, 4, 0xCF81FD05),
            )
        self.ar = None
        self.note(why)
        self.fault()

    def reboot(self):
        self.ar, self.address = None, "0.0.0.0"
        self.note("rebooted")
        self.apply(bytes(16))


class Adapter(Device):
    """An exclusive owner's connection, and with `multicast` any input-only connections of other
    scanners.

    Those share one stream of inputs, which goes on while any of them is open. Settings: mute (it
    sends no inputs), stuck (its status always says "run").
    """

    def __init__(self, k, address=None):
        super().__init__(k)
        self.ip = address or self.ip
        self.links, self.streams, self.mute, self.runs = [], {}, False, False
        self.stuck = False
        self.udp = socket.socket(type=socket.SOCK_DGRAM)
        self.udp.bind((self.ip, 2222))
        self.udp.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_LOOP, 0)
        self.udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
        self.udp.setblocking(False)
        serve_tcp(self.ip, 44818, self.talk)

    def talk(self, held, peer):
        if (
            self.off
            or len(held) < 24
            or len(held) < (size := 24 + int.from_bytes(held[2:4], "little"))
        ):
            return None
        command, context, data = held[0], bytes(held[12:24]), bytes(held[24:size])
        del held[:size]
        if command == 0x63:
            status = 0x61 if self.runs or self.stuck else 0x71 if self.links else 0x30
            item = struct.pack("<H16xHHHBBHI5pB", 1, 65000, 12, 7, 2, 1, status, 1, b"mock", 3)
            data = struct.pack("<HHH", 1, 0x0C, len(item)) + item
        elif command == 0x6F:
            answer, item = {0x54: self.open, 0x4E: self.close}[data[16]](data[22:], peer)
            data = (
                struct.pack("<6xH4xHHH", 3 if item else 2, 0xB2, len(answer) + 2, data[16] | 0x80)
                + answer
                + item
            )
        return struct.pack("<HHI4x12s", command, len(data), 9, context) + data

    def open(self, data, peer):
        their_id, triad, code, rpi, form_out, _, form_in = struct.unpack_from("<6xI8sB3xIHIH", data)
        owns, to = form_out % 512 > 6, "239.192.1.%d" % (self.k + 1) if form_in >> 13 == 1 else peer
        for link in self.links:
            if link["triad"] == triad or (owns and link["owns"]):
                return (
                    struct.pack(
                        "<BBH8s2x", 1, 1, 0x100 if link["triad"] == triad else 0x106, triad
                    ),
                    b"",
                )
        if to not in self.streams:
            stream = self.streams[to] = dict(
                to=to,
                id=their_id if to == peer else random.getrandbits(32),
                sent=0,
                due=now(),
                every=rpi / 1e6,
            )
            later(now() + 0.001, lambda: self.produce(stream))
        timeout = (4 << code) * rpi / 1e6
        link = dict(
            peer=peer,
            triad=triad,
            id=random.getrandbits(32),
            owns=owns,
            to=to,
            timeout=timeout,
            taken=None,
            ends=now() + max(timeout, 10),
        )
        self.links.append(link)
        self.note("opened" if owns else "listener", timeout=timeout, peer=peer)
        item = (
            b""
            if to == peer
            else struct.pack("<HH", 0x8001, 16)
            + struct.pack(">HH4s8x", 2, 2222, socket.inet_aton(to))
        )
        return struct.pack("<2xII8sII2x", link["id"], self.streams[to]["id"], triad, rpi, rpi), item

    def close(self, data, _peer):
        for link in self.links:
            if link["triad"] == data[2:10]:
                self.end(link, "closed")
                return struct.pack("<2x8s2x", data[2:10]), b""
        return struct.pack("<BBH8s2x", 1, 1, 0x107, data[2:10]), b""

    def end(self, link, why):
        self.links.remove(link)
        if all(other["to"] != link["to"] for other in self.links):
            del self.streams[link["to"]]
        self.note(why if link["owns"] else "listener " + why)
        if link["owns"]:
            self.runs = False
            self.fault()

    def reboot(self):
        self.links, self.streams, self.runs = [], {}, False
        self.note("rebooted")
        self.apply(bytes(16))

    def produce(self, stream):
        if any(now() >= link["ends"] for link in self.links):
            read_cable()
        for link in [link for link in self.links if now() >= link["ends"]]:
            self.end(link, "timed out")
        if self.streams.get(stream["to"]) is not stream:
            return
        stream["sent"] += 1
        try:
            if not (self.mute or self.off):
                self.udp.sendto(
                    struct.pack(
                        "<HHHIIHHH",
                        2,
                        0x8002,
                        8,
                        stream["id"],
                        stream["sent"],
                        0xB1,
                        10,
                        stream["sent"] % 65536,
                    )
                    + self.sample(),
                    (stream["to"], 2222),
                )
        except OSError:
            pass
        stream["due"] = max(stream["due"] + stream["every"], now())
        later(stream["due"], lambda: self.produce(stream))

    def consume(self, packet, peer, sender, t):
        if self.off or len(packet) < 20:
            return
        own_id, number = struct.unpack_from("<II", packet, 6)
        for link in [link for link in self.links if (link["peer"], link["id"]) == (peer, own_id)]:
            if t > link["ends"]:
                return self.end(link, "timed out")
            if link["taken"] is not None and not 0 < (number - link["taken"]) % 2**32 < 2**31:
                return self.note("ignored", t, host=chr(96 + sender[5] % 32))
            link["taken"], link["ends"] = number, t + link["timeout"]
            if link["owns"]:
                self.runs = bool(packet[20] & 1)
                (
                    self.apply(packet[24:40], t, host=chr(96 + sender[5] % 32))
                    if self.runs
                    else self.fault()
                )


class Unit(Device):
    """A Modbus device with no watchdog. It has a further output module at register 100, until that
    is `pulled`.
    """

    def __init__(self, k):
        super().__init__(k)
        self.pulled = False
        serve_tcp(self.ip, 502, self.talk)

    def talk(self, held, peer):
        if self.off or len(held) < 8 or len(held) < (size := 6 + int.from_bytes(held[4:6], "big")):
            return None
        frame = bytes(held[:size])
        del held[:size]
        if frame[8:10] == b"\0\x64" and self.pulled:
            return frame[:4] + struct.pack(">HBBB", 3, frame[6], frame[7] | 0x80, 2)
        if frame[7] == 6:
            self.note("setup", value=int.from_bytes(frame[10:12], "big"))
        if frame[7] == 16 and frame[8:10] == b"\0\0":
            self.apply(
                struct.pack("<8H", *struct.unpack(">8H", frame[13:])),
                host=chr(96 + int(peer.rpartition(".")[2])),
            )
        answer = (
            frame[7:12]
            if frame[7] != 4
            else b"\4\x08" + struct.pack(">4H", *struct.unpack("<4H", self.sample()))
        )
        return frame[:4] + struct.pack(">HB", len(answer) + 1, frame[6]) + answer


def serve_tcp(address, port, talk):
    listener = socket.create_server((address, port), backlog=64)

    def accept():
        client, (peer, _) = listener.accept()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        held = bytearray()

        def read():
            try:
                if not (more := client.recv(4096)):
                    raise OSError
                held.extend(more)
                while reply := talk(held, peer):
                    client.send(reply)
            except OSError:
                POLL.unregister(client)
                del READERS[client.fileno()]
                client.close()

        watch(client, read)

    watch(listener, accept)


def watch(source, work):
    READERS[source.fileno()] = work
    POLL.register(source, select.POLLIN)


def read_cable():
    """Each time is when the kernel got the frame."""
    while True:
        try:
            frame, notes, _, _ = RAW.recvmsg(2000, 64, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return
        seconds, nanoseconds = struct.unpack("qq", notes[0][2])
        t = seconds + nanoseconds / 1e9 - OFFSET
        at = 18 if frame[12:14] == b"\x81\0" else 14
        to, sender, kind, data = (
            frame[:6],
            frame[6:12],
            int.from_bytes(frame[at - 2:at], "big"),
            frame[at:],
        )
        if kind == 0x800 and data[9] == 17 and data[22:24] == b"\x08\xae":
            if found := ADAPTERS.get(data[16:20]):
                found.consume(
                    data[28:int.from_bytes(data[2:4], "big")],
                    socket.inet_ntoa(data[12:16]),
                    sender,
                    t,
                )
        else:
            for each in (
                STATIONS.values() if to[0] & 1 else [STATIONS[to]] if to in STATIONS else []
            ):
                each.hear(to, sender, kind, data, t)


def cabinet(log, kinds, port="io"):
    global LOG, RAW, POLL, OFFSET, ADAPTERS, STATIONS
    LOG, POLL = open(log, "a", buffering=1), select.epoll()
    OFFSET = min(-now() + time.time() for _ in range(100))
    RAW = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    RAW.setsockopt(263, 23, 1)  # Not its own frames.
    RAW.setsockopt(socket.SOL_SOCKET, 35, 1)  # Times.
    RAW.setsockopt(socket.SOL_SOCKET, 33, 1 << 23)
    RAW.bind((port, 3))
    devices = {
        k: (
            Adapter(k, "127.0.1.%d" % (60 + k))
            if port == "lo"
            else {"p": Station, "e": Adapter, "m": Unit}[kind](k)
        )
        for k, kind in enumerate(kinds)
        if kind != "-"
    }
    ADAPTERS = {socket.inet_aton(d.ip): d for d in devices.values() if isinstance(d, Adapter)}
    STATIONS = {d.mac: d for d in devices.values() if isinstance(d, Station)}

    def obey():
        k, settings = json.loads(sys.stdin.readline() or sys.exit())
        method = settings.pop("do", None)
        vars(devices[k]).update(settings)
        if method:
            getattr(devices[k], method)()
        print(flush=True)

    watch(RAW, read_cable)
    watch(sys.stdin, obey)
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(20))
    except OSError:
        pass
    print(flush=True)
    while True:
        select.select([POLL], [], [], max(0, QUEUE[0][0] - now()) if QUEUE else None)
        for number, _ in POLL.poll(0):
            if number in READERS:
                READERS[number]()
        while QUEUE and QUEUE[0][0] <= now():
            heapq.heappop(QUEUE)[2]()


if __name__ == "__main__":
    cabinet(*sys.argv[1:])
