"""A plant, a stream, a panel, a SCADA client and vplc-opcua."""

import asyncio
import http.client
import json
import os
import pathlib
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
import traceback

from own_network import enter_own_network

enter_own_network()


NET = "127.0.7."
MODBUS_PORT = 5020


def give_up(why):
    print("could not test:", why)
    sys.exit(2)


def run(main, opcua=False):
    """Calls main(vplc, control). A failure of the script itself gives 2, never 1."""
    if opcua and not os.environ.get("SCADALIB_ASYNCUA"):
        python = os.path.join(os.environ.get("VPLC_SOURCE", ""), ".cache/asyncua/bin/python")
        if not os.path.exists(python):
            give_up("VPLC_SOURCE must name a checkout with .cache/asyncua")
        os.execve(
            python,
            [python] + sys.argv,
            dict(os.environ, SCADALIB_ASYNCUA="1", PYTHONDONTWRITEBYTECODE="1"),
        )
    try:
        result = main(sys.argv[1], "--control" in sys.argv[2:])
        sys.exit(asyncio.run(result) if asyncio.iscoroutine(result) else result)
    except Exception:
        traceback.print_exc()
        print("could not test: the script failed")
        sys.exit(2)


def verdict(right, expected, got):
    print("expected %s; got %s" % (expected, got))
    return 0 if right else 1


def wait(condition, seconds, step=0.05):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if result := condition():
            return result
        time.sleep(step)


def nft(*rules):
    """Replaces this script's own table of rules. Only for a network namespace of its own."""
    text = "table ip scada\ndelete table ip scada\n"
    if rules:
        text += (
            "table ip scada {\n chain c {\n type filter hook input priority 0;\n%s\n}\n}\n"
            % "\n".join(rules)
        )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def controller(name="k0", period="20ms", program="p.st", extra="", couplers='["8/8"]', port=4200):
    text = '[[controller]]\nname = "%s"\nperiod = "%s"\nprogram = "%s"\n%s\n' % (
        name,
        period,
        program,
        extra,
    )
    return text + (
        '[[controller.segment]]\naddress = "%s100:%d"\ncouplers = %s\n' % (NET, port, couplers)
        if couplers
        else ""
    )


def expose(tag, **keys):
    return "[[expose]]\ntag = %s\n" % json.dumps(tag) + "".join(
        "%s = %s\n" % (k.rstrip("_"), json.dumps(v)) for k, v in keys.items()
    )


MODBUS = "[modbus_server]\nport = %d\n" % MODBUS_PORT
ETCD = 'etcd = "http://%s200:2379"\n' % NET
MQTT = '[mqtt]\nbroker = "mqtt://%s200:1883"\n' % NET


def l5x(tags, rungs, types=""):
    """A small Studio 5000 export. `tags` maps names to types, such as DINT or DINT[4]."""

    def tag(name, kind):
        kind, _, size = kind.rstrip("]").partition("[")
        return '<Tag Name="%s" TagType="Base" DataType="%s"%s/>' % (
            name,
            kind,
            ' Dimensions="%s"' % size if size else "",
        )

    return """<?xml version="1.0" encoding="UTF-8"?>
<RSLogix5000Content SchemaRevision="1.0" TargetName="Line" TargetType="Controller">
<Controller Use="Target" Name="Line"><DataTypes>%s</DataTypes><Tags>%s</Tags>
<Programs><Program Name="Main" MainRoutineName="Run"><Tags/><Routines><Routine Name="Run" Type="RLL"><RLLContent>%s
</RLLContent></Routine></Routines></Program></Programs>
<Tasks><Task Name="Task" Type="CONTINUOUS" Priority="10"><ScheduledPrograms><ScheduledProgram Name="Main"/></ScheduledPrograms></Task></Tasks>
</Controller></RSLogix5000Content>
""" % (  # noqa: E501
        types,
        "\n".join(tag(*each) for each in tags.items()),
        "\n".join(
            '<Rung Number="%d" Type="N"><Text><![CDATA[%s]]></Text></Rung>' % each
            for each in enumerate(rungs)
        ),
    )


class Plant:
    """A temporary plant on loopback: one field, and hosts a, b, c ... as processes of their own."""

    def __init__(self, vplc, body, files, hosts=3, head="", tls=False, host_keys=""):
        self.vplc, self.procs, self.tls = os.path.abspath(vplc), {}, tls
        self.dir = tempfile.mkdtemp(prefix="vplc-scada-")
        self.toml, self.hosts = self.dir + "/plant.toml", list("abcdefgh"[:hosts])
        self.head = (
            'name = "plant"\n'
            + head
            + "".join(
                '[[host]]\nname = "%s"\naddress = "%s:4100"\n%s' % (h, self.ip(h), host_keys)
                for h in self.hosts
            )
        )
        self.describe(body)
        for name, text in files.items():
            self.put(name, text)
        if tls:
            os.mkdir(self.dir + "/keys", 0o700)
            subprocess.run(
                [
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "ec",
                    "-pkeyopt",
                    "ec_paramgen_curve:P-256",
                    "-nodes",
                    "-subj",
                    "/CN=plant",
                    "-addext",
                    "subjectAltName=" + ",".join("IP:" + self.ip(h) for h in self.hosts),
                    "-keyout",
                    "api.key",
                    "-out",
                    "api.crt",
                ],
                cwd=self.dir + "/keys",
                check=True,
                capture_output=True,
            )
        self.check = self.cli("check")
        if self.check.returncode != 0:
            self.__exit__()
            give_up("vplc check: " + self.check.stdout)
        self.token = open(self.dir + "/keys/operate.token").read().strip()

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        for name in list(self.procs):
            self.kill(name)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def put(self, name, text):
        pathlib.Path(self.dir, name).write_text(text)

    def describe(self, body):
        self.put("plant.toml", self.head + body)

    def ip(self, host):
        return NET + str(11 + "abcdefgh".index(host))

    def cli(self, command, *args, timeout=80):
        return subprocess.run(
            [self.vplc, command, self.toml, *args],
            text=True,
            errors="replace",
            timeout=timeout,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    def launch(self, name, words, **options):
        with open("%s/%s.log" % (self.dir, name), "a") as log:
            self.procs[name] = subprocess.Popen(words, stdout=log, stderr=log, **options)

    def log(self, name):
        return pathlib.Path(self.dir, name + ".log").read_text(errors="replace")

    def start(self, *hosts, **options):
        for h in hosts:
            if not os.path.exists("%s/%s.log" % (self.dir, h)):
                self.cli("format", h)
            self.launch(h, [self.vplc, "host", self.toml, h], **options)

    def field(self, name="field"):
        self.launch(name, [self.vplc, "field", self.toml, name])

    def up(self, seconds=40):
        self.field()
        self.start(*self.hosts)
        self.settle(seconds)

    def settle(self, seconds=40):
        def runs():
            states = self.states().values()
            return states and all(c["state"] == "protected" and not c.get("halts") for c in states)

        if not wait(runs, seconds, 0.2):
            give_up("the plant did not start: " + self.cli("status").stdout)

    def kill(self, name):
        process = self.procs.pop(name)
        process.kill()
        process.wait()

    def stop(self, name):
        self.procs[name].terminate()
        self.procs[name].wait(20)
        del self.procs[name]

    def connection(self, host, timeout):
        if self.tls:
            return http.client.HTTPSConnection(
                self.ip(host),
                4100,
                timeout=timeout,
                context=ssl.create_default_context(cafile=self.dir + "/keys/api.crt"),
            )
        return http.client.HTTPConnection(self.ip(host), 4100, timeout=timeout)

    def call(self, host, method, path, body=None, key=None, timeout=10, token=None):
        """Gives (HTTP status, JSON), or (0, the error). A path with no leading slash is under
        /v1/controllers.
        """
        headers = {
            "Authorization": "Bearer " + (token or self.token),
            **({"Idempotency-Key": key} if key else {}),
        }
        connection = self.connection(host, timeout)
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

    def read(self, host, *tags, name="k0"):
        return self.call(host, "GET", "%s/tags/%s" % (name, ";".join(tags)))[1].get("values")

    def status(self):
        try:
            return json.loads(self.cli("status", "--json").stdout)
        except ValueError:
            return {"controllers": [], "hosts": []}

    def states(self):
        return {
            c["name"]: {"halts": [], "silent_couplers": [], **c}
            for c in self.status()["controllers"]
        }

    def alarms(self):
        return [
            h["name"] + ": " + alarm
            for h in self.status()["hosts"]
            for alarm in h.get("alarms") or []
        ]

    def broker(self, config=""):
        self.put(
            "mosquitto.conf",
            "listener 1883 %s200\nallow_anonymous true\nuser root\n%s" % (NET, config),
        )
        self.launch(
            "broker",
            [
                shutil.which("mosquitto", path=os.environ["PATH"] + ":/usr/sbin"),
                "-c",
                self.dir + "/mosquitto.conf",
            ],
        )
        if not wait(lambda: listens(NET + "200", 1883), 5):
            give_up("the broker did not start")

    def etcd(self):
        """One member, for a plant whose `head` is ETCD."""
        client, peer = "http://%s200:2379" % NET, "http://%s200:2380" % NET
        self.launch(
            "etcd",
            [
                "etcd",
                "--name",
                "m",
                "--data-dir",
                self.dir + "/etcd",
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
            ],
        )
        if not wait(
            lambda: listens(NET + "200", 2379) and self.cli("revisions").returncode == 0, 20, 0.2
        ):
            give_up("etcd did not start")

    def node(self):
        """The host that says that it is the edge node."""
        for h in self.hosts:
            lines = [line for line in self.log(h).splitlines() if "event=mqtt node=" in line]
            if h in self.procs and lines and "node=true" in lines[-1]:
                return h


def listens(ip, port):
    with socket.socket() as probe:
        return probe.connect_ex((ip, port)) == 0


class Stream(threading.Thread):
    """POST /v1/changes. `latest` has each tag's last change, and `lines` all lines with the time
    that they came.
    """

    def __init__(self, plant, host, tags, query="interval=50ms"):
        super().__init__(daemon=True)
        self.latest, self.lines = {}, []
        self.connection = plant.connection(host, 30)
        self.connection.request(
            "POST",
            "/v1/changes?" + query,
            "\n".join(tags),
            {"Authorization": "Bearer " + plant.token},
        )
        self.answer = self.connection.getresponse()
        if self.answer.status != 200:
            raise OSError("the stream was refused: %r" % self.answer.read())
        self.start()

    def run(self):
        try:
            for text in self.answer:
                line = dict(json.loads(text), at=time.monotonic())
                self.lines.append(line)
                self.latest.update({change["tag"]: change for change in line["changes"]})
        except (OSError, ValueError, AttributeError, http.client.HTTPException) as error:
            self.error = error


class Panel:
    """A Modbus TCP client. A call gives its values or "ok", or else "exception N", "closed" or "no
    answer".
    """

    def __init__(self, plant, host, timeout=3, source=NET + "50"):
        self.socket, self.count = (
            socket.create_connection((plant.ip(host), MODBUS_PORT), timeout, (source, 0)),
            0,
        )
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def send(self, pdu):
        self.count = (self.count + 1) & 0xFFFF
        self.socket.sendall(struct.pack(">HHHB", self.count, 0, len(pdu) + 1, 1) + pdu)

    def receive(self):
        def take(size):
            data = b""
            while len(data) < size:
                if not (piece := self.socket.recv(size - len(data))):
                    raise ConnectionError()
                data += piece
            return data

        try:
            pdu = take(struct.unpack(">HHHB", take(7))[2] - 1)
        except TimeoutError:
            return "no answer"
        except OSError:
            return "closed"
        return "exception %d" % pdu[1] if pdu[0] & 128 else pdu

    def ask(self, pdu):
        try:
            self.send(pdu)
        except OSError:
            return "closed"
        return self.receive()

    def registers(self, first, count=1):
        pdu = self.ask(struct.pack(">BHH", 3, first, count))
        return pdu if isinstance(pdu, str) else list(struct.unpack(">%dH" % count, pdu[2:]))

    def close(self):
        self.socket.close()


def varint(number):
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def fields(data):
    at = 0

    def number():
        nonlocal at
        value = shift = 0
        while True:
            byte, at = data[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(data):
        key = number()
        if key & 7 == 0:
            yield key >> 3, number()
        else:
            size = {1: 8, 5: 4}.get(key & 7) or number()
            at += size
            yield key >> 3, data[at - size:at]


def decode(payload):
    message = {"metrics": {}}
    for key, value in fields(payload):
        if key != 2:
            message[{1: "time", 3: "seq"}.get(key, key)] = value
            continue
        raw = dict(fields(value))
        metric = {"time": raw.get(3), "type": raw.get(4), "value": None}
        for field, convert in (
            (10, int),
            (11, int),
            (12, lambda b: struct.unpack("<f", b)[0]),
            (13, lambda b: struct.unpack("<d", b)[0]),
            (14, bool),
            (15, bytes.decode),
        ):
            if field in raw:
                metric["value"] = convert(raw[field])
        properties = list(fields(raw.get(9, b"")))
        for name, held in zip(
            [v for k, v in properties if k == 1], [v for k, v in properties if k == 2]
        ):
            held = [v for k, v in fields(held) if k != 1][0]
            metric[name.decode()] = held.decode() if isinstance(held, bytes) else held
        message["metrics"][raw[1].decode()] = metric
    return message


def encode(metrics):
    """Each is (name, value). A bool is sent as Boolean, an int as Int32, a float as Double and text
    as String.
    """
    out = b"\x08" + varint(int(time.time() * 1000))
    for name, value in metrics:
        body = b"\x0a" + varint(len(name)) + name.encode()
        if isinstance(value, bool):
            body += b"\x20\x0b\x70" + varint(value)
        elif isinstance(value, int):
            body += b"\x20\x03\x50" + varint(value & 0xFFFFFFFF)
        elif isinstance(value, float):
            body += b"\x20\x0a\x69" + struct.pack("<d", value)
        else:
            body += b"\x20\x0c\x7a" + varint(len(value.encode())) + value.encode()
        out += b"\x12" + varint(len(body)) + body
    return out


class Scada(threading.Thread):
    """An MQTT 3.1.1 client. `seen` has (time, kind, device, payload), and `latest` each metric as
    last told.
    """

    def __init__(self):
        super().__init__(daemon=True)
        self.seen, self.latest, self.ready = [], {}, threading.Event()
        self.socket = socket.create_connection((NET + "200", 1883))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.send(0x10, self.text("MQTT") + b"\x04\x02\0\0" + self.text(""))
        self.send(0x82, b"\0\1" + self.text("spBv1.0/plant/#") + b"\0")
        self.start()
        if not self.ready.wait(5):
            give_up("SCADA could not subscribe")

    @staticmethod
    def text(text):
        return struct.pack(">H", len(text)) + text.encode()

    def send(self, kind, body):
        self.socket.sendall(bytes([kind]) + varint(len(body)) + body)

    def publish(self, topic, payload, retain=False):
        self.send(0x30 | retain, self.text(topic) + payload)

    def command(self, *metrics, device="k0"):
        self.publish("spBv1.0/plant/DCMD/vplc/" + device, encode(metrics))

    def run(self):
        source = self.socket.makefile("rb")
        try:
            while kind := source.read(1):
                size = shift = 0
                while True:
                    byte = source.read(1)[0]
                    size, shift = size | (byte & 127) << shift, shift + 7
                    if byte < 128:
                        break
                body = source.read(size)
                if kind[0] == 0x90:
                    self.ready.set()
                if kind[0] >> 4 == 3:
                    end = 2 + struct.unpack(">H", body[:2])[0]
                    self.hear(body[2:end].decode().split("/"), body[end:])
        except (OSError, IndexError):
            pass

    def hear(self, parts, payload):
        if parts[2].endswith("CMD"):
            return
        payload = decode(payload)
        for name, metric in payload["metrics"].items():
            self.latest.setdefault(name, {}).update(
                {k: v for k, v in metric.items() if v is not None or k == "value"}
            )
        self.seen.append((time.monotonic(), parts[2], parts[4] if len(parts) > 4 else "", payload))

    def count(self, kind):
        return sum(each[1] == kind for each in list(self.seen))


class Gateway:
    """An instance of vplc-opcua, and sessions with it through asyncua."""

    URI = "urn:scada:test"

    def __init__(self, plant, name="opcua", port=4840, hosts=None, options=()):
        self.plant, self.name, self.address = plant, name, "%s201:%d" % (NET, port)
        self.folder = pathlib.Path(plant.dir, name)
        self.words = [
            "node",
            os.path.join(os.environ["VPLC_SOURCE"], "opcua/src/main.js"),
            self.folder,
            "--address",
            self.address,
            *options,
        ]
        self.words += ["--host=" + plant.ip(h) for h in (plant.hosts if hosts is None else hosts)]
        self.files = pathlib.Path(plant.dir, "scada.der"), pathlib.Path(plant.dir, "scada.pem")

    async def start(self):
        import logging
        from asyncua.crypto.cert_gen import setup_self_signed_certificate
        from cryptography.x509.oid import ExtendedKeyUsageOID

        logging.disable()
        trusted = self.folder / "pki/trusted/certs"
        trusted.mkdir(parents=True, exist_ok=True)
        for name in ("read.token", "api.crt")[: 1 + self.plant.tls]:
            shutil.copy(pathlib.Path(self.plant.dir, "keys", name), self.folder)
        if not self.files[0].exists():
            await setup_self_signed_certificate(
                self.files[1],
                self.files[0],
                self.URI,
                "scada",
                [ExtendedKeyUsageOID.CLIENT_AUTH],
                {},
            )
        shutil.copy(self.files[0], trusted)
        pathlib.Path(self.plant.dir, self.name + ".log").write_text("")
        self.plant.launch(self.name, self.words)
        if not wait(lambda: "it listens" in self.log() and "it exposes" in self.log(), 40):
            give_up("vplc-opcua did not start: " + self.log()[-500:])
        return self

    def log(self):
        return self.plant.log(self.name)

    def host(self):
        """The one that its values come from."""
        lines = wait(
            lambda: [line for line in self.log().splitlines() if "it sends the values" in line], 10
        ) or give_up("no values came")
        return next(h for h in self.plant.hosts if self.plant.ip(h) in lines[-1])

    async def connect(self, token=None, timeout=10):
        from asyncua import Client
        from asyncua.crypto.security_policies import SecurityPolicyBasic256Sha256

        client = Client("opc.tcp://" + self.address, timeout=timeout, watchdog_intervall=600)
        client.application_uri = self.URI
        await client.set_security(SecurityPolicyBasic256Sha256, *self.files)
        client.set_user("scada")
        client.set_password(token or self.plant.token)
        await client.connect()
        return client


async def ua_read(client, *names):
    """The DataValue of each CONTROLLER.TAG, from one Read."""
    from asyncua import ua

    nodes = [ua.ReadValueId(ua.NodeId(name, 2), ua.AttributeIds.Value) for name in names]
    return await client.uaclient.read(ua.ReadParameters(NodesToRead=nodes))


class Watcher:
    """The handler of a subscription. `seen` has (time, CONTROLLER.TAG, value, the status's name)."""  # noqa: E501

    def __init__(self):
        self.seen = []

    def datachange_notification(self, node, value, data):
        self.seen.append(
            (
                time.monotonic(),
                node.nodeid.Identifier,
                value,
                data.monitored_item.Value.StatusCode.name,
            )
        )

    def status_change_notification(self, status):
        pass
