"""Seeded rounds of a Start and then a Stop, each by HTTP, Modbus, MQTT or OPC UA.

In some the Start must wait for another press, its client gives up, or the primary freezes. No Start
follows its Stop, and each kind of task counts each confirmed press once.
"""

import collections
import http.client
import json
import os
import random
import select
import signal
import socket
import struct
import subprocess

from asyncua import ua
from opcua_case import OpcUaCase
from plant_case import PATIENCE_SECONDS, own_network

SEED = int(os.environ.get("SEED", "1"))
DOORS = ("http", "modbus", "mqtt", "opcua")
BUTTONS = ("Start", "Stop", "Ack")
TASKS = ("Quick", "Slow", "Either", "Sliced")
PROGRAM = """VAR_GLOBAL Start, Stop, Ack, Never : BOOL; Work : DINT; END_VAR
PROGRAM Latch
VAR_INPUT Rounds : DINT; END_VAR
VAR Run : BOOL; Starts, Stops, Acks : CTU; END_VAR VAR_TEMP i : DINT; END_VAR
Starts(CU := Start); Stops(CU := Stop); Acks(CU := Ack);
Run := (Run OR Start) AND NOT Stop;
FOR i := 1 TO Rounds DO Work := i; END_FOR;
END_PROGRAM
PROGRAM Drive VAR Motor AT %QX0.0 : BOOL; END_VAR Motor := NOT Motor; END_PROGRAM
CONFIGURATION C
TASK Seldom(INTERVAL := T#300ms); TASK Both(INTERVAL := T#100ms, SINGLE := Never);
TASK Rest(CONTINUOUS := TRUE, SLICE := 900);
PROGRAM Quick : Latch; PROGRAM Slow WITH Seldom : Latch; PROGRAM Either WITH Both : Latch;
PROGRAM Sliced WITH Rest : Latch(Rounds := 1000); PROGRAM Main : Drive;
END_CONFIGURATION
"""
TABLES = """period = "50ms"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", outputs = 1, watchdog = "20s" }}]
[modbus_server]
port = 5020
[mqtt]
broker = "mqtt://{network}8:1883"
group = "works"
"""
EXPOSE = """[[expose]]
tag = "line.{}"
coil = {}
writable = true
momentary = true
stop_value = {}
"""


def sized(data):
    return bytes([len(data)]) + data


def mqtt_text(text):
    return b"\0" + sized(text.encode())


class FourDoorsTest(OpcUaCase):
    """Each door's method returns once its door has the press. It gives a function that waits for
    the answer, and says whether the press was confirmed."""

    def write_plant(self):
        self.network = own_network(self.folder)
        exposed = map(EXPOSE.format, BUTTONS, range(3), ("false", "true", '"none"'))
        self.write_small_plant(PROGRAM, TABLES.format(network=self.network) + "".join(exposed))

    def connect(self, ip, port):
        return self.enterContext(socket.create_connection((ip, port), PATIENCE_SECONDS))

    def by_http(self, button, host, gives_up):
        link = http.client.HTTPConnection(self.hosts[host], timeout=PATIENCE_SECONDS)
        self.addCleanup(link.close)
        link.request("PUT", f"/v1/controllers/line/tags/{button}", "TRUE",
                     {"Authorization": f"Bearer {self.token()}"})
        if gives_up:
            select.select([link.sock], [], [], 0.1)
            link.close()
        return lambda: not gives_up and json.load(link.getresponse())["result"] == "done"

    def by_modbus(self, button, host, gives_up):
        panel = self.connect(self.hosts[host].split(":")[0], 5020)
        request = struct.pack(">HHHBBHH", 1, 0, 6, 1, 5, BUTTONS.index(button), 0xFF00)
        panel.sendall(request)
        if gives_up:
            select.select([panel], [], [], 0.1)
            panel.close()
        return lambda: not gives_up and panel.recv(100) == request

    def publish(self, name):
        payload = b"\x12" + sized(b"\x0a" + sized(name.encode()) + b"\x70\x01")
        self.scada.sendall(b"\x30" + sized(mqtt_text("spBv1.0/works/DCMD/vplc/line") + payload))

    def await_node(self):
        """Until it has refused a command that comes after all so far."""
        name = f"Probe{next(self.probes)}x"
        self.wait_for(lambda: self.publish(name) or any(
            name in log.read_text() for log in self.folder.glob("logs/host-*.log")), "the node")

    def by_mqtt(self, button, _host, _gives_up):
        self.publish(button)
        self.await_node()
        return lambda: False

    def by_opcua(self, button, _host, _gives_up):
        answer = self.begin(self.opcua.send((button, ua.Variant(True))))
        self.opcua.read(button)
        return lambda: answer.result() == ["Good"]

    def press(self, door, button, host, gives_up=False):
        self.sent[button] += 1
        is_confirmed = getattr(self, f"by_{door}")(button, host, gives_up)

        def finish():
            confirmed = is_confirmed()
            self.confirmed[button] += confirmed
            return confirmed

        return finish

    def count(self, task, button):
        return self.read("line", f"{task}.{button}s.CV")

    def stop(self, door, host):
        """MQTT has no answer, and loses a command while its node moves."""
        before = self.count("Slow", "Stop")
        self.wait_for(lambda: self.press(door, "Stop", host)()
                      or door == "mqtt" and self.settle(host) > before, "the stop")

    def settle(self, host):
        """Until all that is on its way has been made or refused, and every task has seen it."""
        self.wait_for(lambda: self.press("http", "Ack", host)(), "a press")
        return self.count("Slow", "Stop")

    def test_no_start_follows_its_stop_and_each_task_counts_each_confirmed_press(self):
        settings = self.folder / "mosquitto.conf"
        settings.write_text(f"user root\nlistener 1883 {self.network}8\nallow_anonymous true\n")
        broker = self.enterContext(subprocess.Popen(["/usr/sbin/mosquitto", "-c", settings],
                                                    stderr=subprocess.DEVNULL))
        self.addCleanup(broker.kill)
        self.up()
        self.wait_for(lambda: not self.fails(lambda: self.connect(f"{self.network}8", 1883)),
                      "the broker")
        self.scada = self.connect(f"{self.network}8", 1883)
        self.scada.sendall(b"\x10" + sized(mqtt_text("MQTT") + b"\4\2\0\0" + mqtt_text("scada")))
        self.opcua = self.patient_session(self.serve())
        self.opcua.value("Start")
        self.probes = iter(range(10**6))
        self.await_node()
        self.sent, self.confirmed = collections.Counter(), collections.Counter()
        chance = random.Random(SEED)
        pairs = [(start, stop) for start in DOORS for stop in DOORS]
        chance.shuffle(pairs)
        for start_door, stop_door in pairs:
            waits, gives_up, freezes = (chance.random() < each for each in (0.8, 0.3, 0.25))
            story = f"seed {SEED}: {start_door}, {stop_door}, {waits=}, {gives_up=}, {freezes=}"
            self.wait_until_whole()
            primary = self.primary_of("line")
            relay, other = chance.sample(sorted(self.hosts.keys() - {primary}), 2)
            pid = self.pid_of(primary)
            ack = self.press("http", "Ack", relay) if waits else lambda: None
            start = self.press(start_door, "Start", relay, gives_up)
            if freezes:
                os.kill(pid, signal.SIGSTOP)
            try:
                self.stop(stop_door, other)
            finally:
                os.kill(pid, signal.SIGCONT)
            start()
            ack()
            self.settle(other)
            for task in TASKS:
                run = self.run_vplc("read", self.plant, "line", f"{task}.Run").stdout.strip()
                self.assertEqual(run, "FALSE", f"{task} runs after the stop, {story}")
        for task in TASKS:
            for button in BUTTONS:
                self.assertIn(self.count(task, button),
                              range(self.confirmed[button], self.sent[button] + 1), (task, button))
