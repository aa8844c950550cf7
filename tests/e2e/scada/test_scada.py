"""Subscriptions and the Modbus server, with real clients on a running plant."""

import json
import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from plant_case import PATIENCE_SECONDS, VPLC, PlantCase, own_network
from scada_case import Panel, Subscriber, addresses_of, open_stream, panel_at

PORT = 5020
BAD_FUNCTION, BAD_ADDRESS, BAD_VALUE, MISFIT, BUSY, NOT_GOOD = 1, 2, 3, 4, 6, 11
GOOD, STOPPED = 1, 3
PROGRAM = """TYPE Mode : (Idle, Run := 7);
    Step : STRUCT Volume : REAL; Name : STRING; END_STRUCT END_TYPE
PROGRAM Line
VAR
    Sensor AT %IW0 : INT; Status AT %IB2 : BYTE; Lamp AT %QX0.0 : BOOL;
    Divisor : INT := 1; Ratio : INT; Spare : INT;
    State : Mode := Run; Delay : TIME := T#1.5s; Day : DATE := D#2027-01-05;
    Big : ULINT := 18446744073709551615; Wide : WSTRING := "$20AC$D83D$DE00";
    Old : STRING := '$E4"';
    Steps : ARRAY[1..2] OF Step := [(Volume := 0.1, Name := 'rinse')];
END_VAR
VAR RETAIN Count : DINT; Twice : DINT; Speed : REAL := 1.5; Enable : BOOL; Level : DINT; END_VAR
    Count := Count + 1; Twice := 2 * Count; Ratio := 100 / Divisor; Lamp := Enable;
END_PROGRAM
"""
DESCRIPTION = """period = "40ms"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", inputs = 2, outputs = 1, status_at = "%IB2" }}]
[modbus_server]
port = {port}
[[expose]]
tag = "line.Count"
register = 0
as = "DINT"
quality_register = 100
[[expose]]
tag = "line.Speed"
register = 4
as = "REAL"
writable = true
stop_value = "none"
[[expose]]
tag = "line.Level"
register = 6
as = "INT"
writable = true
stop_value = "none"
[[expose]]
tag = "line.Enable"
coil = 0
writable = true
stop_value = false
[[expose]]
tag = "line.Lamp"
coil = 1
"""


def count_in(answer):
    return answer.registers[0] << 16 | answer.registers[1]


def code_of(answer):
    return getattr(answer, "exception_code", None)


class ScadaCase(PlantCase):
    def write_plant(self):
        text = DESCRIPTION.format(network=own_network(self.folder), port=PORT)
        self.write_small_plant(PROGRAM, text)

    def setUp(self):
        super().setUp()
        self.up()
        self.hosts = addresses_of(self.plant)
        self.token = (self.folder / "keys" / "read.token").read_text().strip()

    def subscribe(self, *tags):
        names = [f"line.{tag}" for tag in tags]
        return self.enterContext(Subscriber(list(self.hosts.values()), self.token, names))

    def expect(self, subscriber, tag, **wanted):
        def reached():
            return wanted.items() <= subscriber.latest(f"line.{tag}").items()

        self.wait_for(reached, f"{tag} to have {wanted}")

    def command(self, name, *words):
        self.run_vplc(name, self.plant, "line", *words)


class SubscriptionTest(ScadaCase):
    def test_values_are_typed_and_mistakes_are_refused(self):
        values = {"State": 7, "Delay": 1500, "Day": "D#2027-01-05", "Big": 2**64 - 1, "Speed": 1.5,
                  "Wide": "\u20ac\U0001f600", "Old": '\u00e4"', "Lamp": False, "Divisor.0": True,
                  "Steps": [{"Volume": 0.1, "Name": "rinse"}, {"Volume": 0.0, "Name": ""}]}
        subscriber = self.subscribe(*values, "Count")
        for tag, value in values.items():
            self.expect(subscriber, tag, value=value, quality="good")
        self.expect(subscriber, "State", type="Mode")
        self.command("write", "Speed", "inf")
        self.expect(subscriber, "Speed", value="inf")

        words = ("subscribe", self.plant, "l*.Steps[1].Volume", "--count", "1")
        self.assertRegex(self.run_vplc(*words).stdout, r"Z  line\.Steps\[1\]\.Volume = ")
        self.assertEqual(json.loads(self.run_vplc(*words, "--json").stdout)["controller"], "line")
        self.assertIn("'Count'", self.run_vplc(*words[:2], "line.Cuont", statuses=(2,)).stderr)
        for token, tags, query, status in (("wrong", "line.Count", "", 401),
                                           (self.token, "", "", 400),
                                           (self.token, "lime.Count", "", 400),
                                           (self.token, "line.Count;" * 250_001, "", 400),
                                           (self.token, "line.Count", "?interval=1ms", 400)):
            with open_stream(self.hosts["host1"], token, tags, query) as answer:
                self.assertEqual(answer.status, status, tags[:20] + query)

    def test_quality_follows_the_program_and_a_deploy_keeps_the_stream(self):
        subscriber = self.subscribe("Count", "Sensor", "Spare", "Added")
        self.expect(subscriber, "Added", quality="bad_tag", value=None)
        self.command("force", "Spare", "3")
        self.expect(subscriber, "Spare", quality="forced", value=3)
        self.run_vplc("force", self.plant, "line", "--release", "Spare")
        self.command("coupler", "off")
        self.expect(subscriber, "Sensor", quality="silent_coupler")
        self.expect(subscriber, "Count", quality="good")
        self.command("coupler", "on")
        self.expect(subscriber, "Sensor", quality="good")
        self.command("stop")
        self.expect(subscriber, "Count", quality="stopped")
        self.command("start")
        self.command("write", "Divisor", "0")
        self.expect(subscriber, "Count", quality="faulted")
        self.command("resume")

        changed = PROGRAM.replace("Divisor : INT", "Added : LINT := 42; Divisor : INT")
        (self.folder / "line.st").write_text(changed)
        self.run_vplc("deploy", self.plant)
        self.expect(subscriber, "Added", quality="good", value=42, type="LINT")
        counts = [each["value"] for each in subscriber.history("line.Count") if each["value"]]
        self.assertEqual(counts, sorted(counts))

    def test_streams_are_limited_and_end_with_their_token(self):
        file = self.folder / "ann"
        self.run_vplc("token", self.plant, "issue", "ann", "--file", file)
        address = self.hosts["host1"]
        tokens = [file.read_text().strip()] + [self.token] * 16
        answers = [self.enterContext(open_stream(address, each, "line.Spare")) for each in tokens]
        self.assertEqual([each.status for each in answers], [200] * 16 + [429])
        self.run_vplc("token", self.plant, "revoke", "ann")
        self.wait_for(lambda: not answers[0].readline(), "the stream to end")
        self.assertTrue(all(answers[1].readline() for _ in range(3)))

    def test_files_from_windows_serve_and_the_command_ends_with_its_token(self):
        with open_stream(self.hosts["host1"], self.token,
                         "\ufeffline.Spare\r\n  line.State \r\n".encode()) as answer:
            changes = json.loads(answer.readline())["changes"]
            self.assertEqual([each["quality"] == "bad_tag" for each in changes], [False] * 2)
        file = self.folder / "ann"
        self.run_vplc("token", self.plant, "issue", "ann", "--file", file)
        file.write_text("\ufeff" + file.read_text(), "utf-8", newline="\r\n")
        command, lines = self.start_device_program(
            "env", f"VPLC_TOKEN_FILE={file}", VPLC, "subscribe", self.plant, "line.Count", "--json")
        self.wait_for(lines, "a value")
        self.run_vplc("token", self.plant, "revoke", "ann")
        self.assertEqual(command.wait(PATIENCE_SECONDS), 1)

    def test_a_client_that_does_not_read_is_kept_and_then_gets_the_newest(self):
        tags = "line.Count;" * 20_000
        with open_stream(self.hosts["host1"], self.token, tags, "?interval=10ms") as answer:
            # Each line takes over a megabyte, so these are more than the sockets can hold.
            goal = self.read("line", "Count") + 60
            self.wait_for(lambda: self.read("line", "Count") > goal, "more scans")
            counts = [0]
            while counts[-1] <= goal:
                counts += [it["value"] or 0 for it in json.loads(answer.readline())["changes"][:1]]
        self.assertEqual(counts, sorted(counts))
        self.assertLess(len(counts), 40)

    def test_nothing_goes_back_while_each_host_is_frozen_and_killed(self):
        subscriber = self.subscribe("Count", "Twice")
        panel = Panel(list(self.hosts.values()), PORT, lambda it: it.read_holding_registers(0, 2))
        self.enterContext(panel)

        def go_on():
            goal = self.read("line", "Count") + 5
            self.wait_for(
                lambda: (subscriber.latest("line.Count").get("value") or 0) > goal, "news")
            self.wait_for(
                lambda: any(not it.isError() and count_in(it) > goal for it in panel.seen[-3:]),
                "the panel to go on")

        for host in self.hosts:
            go_on()
            self.signal_host(host, signal.SIGSTOP)
            go_on()
            self.signal_host(host, signal.SIGCONT)
            self.wait_until_whole()
            self.signal_host(host, signal.SIGKILL)
            go_on()
            self.start("host", self.plant, host)
            self.wait_until_whole()
        go_on()

        counts = [each for each in subscriber.history("line.Count") if each["value"] is not None]
        for key in ("value", "cycle", "epoch", "time"):
            self.assertEqual([it[key] for it in counts], sorted(it[key] for it in counts), key)
        self.assertGreater(len({each["epoch"] for each in counts}), 1)
        halves = {each["cycle"]: each["value"] for each in counts}
        for each in subscriber.history("line.Twice"):
            if each["value"] is not None and each["cycle"] in halves:
                self.assertEqual(each["value"], 2 * halves[each["cycle"]])
        polled = [count_in(each) for each in list(panel.seen) if not each.isError()]
        self.assertEqual(polled, sorted(polled))
        self.assertGreater(min(len(subscriber.served_by), len(panel.served_by)), 1)


class CommandOverTlsTest(ScadaCase):
    def write_plant(self):
        super().write_plant()
        keys = self.folder / "keys"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=a",
                        "-keyout", keys / "api.key", "-out", keys / "api.crt"],
                       check=True, capture_output=True)

    def test_it_goes_on_through_a_drain_and_the_loss_of_every_host(self):
        _, lines = self.start_device_program(VPLC, "subscribe", self.plant, "line.Count", "--json")

        def expect(quality):
            seen = len(lines())
            self.wait_for(lambda: any(it["changes"][0]["quality"] == quality
                                      for it in lines()[seen:]), f"a {quality} value")

        expect("good")
        self.run_vplc("drain", self.plant, self.primary_of("line"))
        expect("good")
        for host in self.hosts:
            self.signal_host(host, signal.SIGSTOP)
        self.wait_for(lambda: lines()[-1]["changes"][0]["quality"] == "stale", "a stale value")
        for host in self.hosts:
            self.signal_host(host, signal.SIGCONT)
        expect("good")
        counts = [it["changes"][0]["value"] or 0 for it in lines()]
        self.assertEqual(counts, sorted(counts))


class ModbusServerTest(ScadaCase):
    def panel(self, host):
        client = self.enterContext(panel_at(self.hosts[host], PORT))
        self.answer(lambda: client.read_holding_registers(0, 2))
        return client

    def answer(self, request, code=None):
        """A stalled machine may make any value stale, or any write too old, for a while."""
        answers = []

        def settled():
            answers.append(request())
            return code_of(answers[-1]) not in {NOT_GOOD, BUSY} - {code}

        self.wait_for(settled, "an answer")
        self.assertEqual((answers[-1].isError(), code_of(answers[-1])), (code is not None, code))
        return answers[-1]

    def test_only_listed_tags_are_served_and_only_good_values(self):
        one, other = self.panel("host1"), self.panel("host2")
        block = self.answer(lambda: one.read_input_registers(0, 7)).registers
        self.assertEqual(block[2:], [0, 0, 0x3FC0, 0, 0])
        self.answer(lambda: one.write_registers(4, [0x4020, 0, 0xFFFE]))
        self.assertEqual(self.answer(lambda: one.read_holding_registers(6, 1)).registers, [0xFFFE])
        self.assertEqual(self.read("line", "Level"), -2)
        self.assertEqual(self.run_vplc("read", self.plant, "line", "Speed").stdout, "2.5\n")
        self.answer(lambda: other.write_coil(0, True))
        self.assertEqual(self.answer(lambda: other.read_coils(0, 2)).bits[:2], [True, True])
        self.answer(lambda: other.write_coils(0, [False]))
        self.assertFalse(self.answer(lambda: other.read_discrete_inputs(1, 1)).bits[0])
        audit = "".join(log.read_text() for log in self.folder.glob("data/*/audit.log"))
        self.assertIn("modbus 127.", audit)

        self.answer(lambda: one.write_registers(0, [0, 0]), BAD_ADDRESS)
        self.answer(lambda: one.write_coils(0, [True, True]), BAD_ADDRESS)
        self.answer(lambda: one.write_register(4, 1), BAD_ADDRESS)
        self.answer(lambda: one.write_register(100, 1), BAD_ADDRESS)
        self.answer(lambda: one.read_holding_registers(2, 1), BAD_ADDRESS)
        self.answer(lambda: one.read_holding_registers(0, 126), BAD_VALUE)
        self.answer(lambda: one.write_registers(4, [0x7FC0, 0]), BAD_VALUE)
        self.answer(lambda: one.mask_write_register(address=6, and_mask=0), BAD_FUNCTION)
        self.assertEqual(self.run_vplc("read", self.plant, "line", "Enable").stdout, "FALSE\n")
        self.command("write", "Level", "40000")
        self.answer(lambda: self.panel("host3").read_holding_registers(6, 1), MISFIT)

        self.command("stop")
        self.wait_for(lambda: one.read_holding_registers(100, 1).registers == [STOPPED], "a stop")
        self.answer(lambda: one.read_holding_registers(0, 2), NOT_GOOD)
        self.command("start")
        self.wait_for(lambda: one.read_holding_registers(100, 1).registers == [GOOD], "a start")

        self.rewrite_plant(self.plant.read_text().replace("register = 0\n", "register = 50\n"))
        self.run_vplc("deploy", self.plant)
        self.wait_for(lambda: not one.read_holding_registers(50, 2).isError(), "the new map")
        self.answer(lambda: one.read_holding_registers(0, 2), BAD_ADDRESS)

    def test_a_thawed_host_drops_an_old_write_and_shows_no_old_value(self):
        with socket.create_connection((self.hosts["host1"].split(":")[0], PORT)) as link:
            link.settimeout(PATIENCE_SECONDS)
            replies = link.makefile("rb")

            def send(function, address, number):
                link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, function, address, number))

            def reply():
                return replies.read(struct.unpack(">HHH", replies.read(6))[2])[1:]

            send(3, 6, 1)
            reply()
            self.signal_host("host1", signal.SIGSTOP)
            other = self.panel("host2")
            send(6, 6, 5)
            send(3, 6, 1)
            self.answer(lambda: other.write_register(6, 7))
            time.sleep(1.1)
            self.signal_host("host1", signal.SIGCONT)
            self.assertEqual(reply(), bytes([0x86, BUSY]))
            self.assertIn(reply(), (bytes([3, 2, 0, 7]), bytes([0x83, NOT_GOOD])))
            self.assertEqual(self.read("line", "Level"), 7)

            link.sendall(b"GET / HTTP/1.1\r\n\r\n")
            with self.assertRaises((ConnectionError, struct.error)):
                reply()

    def test_a_write_that_is_held_up_on_its_way_is_dropped(self):
        self.run_vplc("drain", self.plant, "host1")
        panel = self.panel("host1")
        self.answer(lambda: panel.write_register(6, 7))
        for host in ("host2", "host3"):
            self.signal_host(host, signal.SIGSTOP)
        with ThreadPoolExecutor() as background:
            answer = background.submit(panel.write_register, 6, 5)
            time.sleep(2)
            for host in ("host2", "host3"):
                self.signal_host(host, signal.SIGCONT)
        self.assertIn(code_of(answer.result()), (BUSY, NOT_GOOD))
        self.wait_for_state("protected")
        self.assertEqual(self.read("line", "Level"), 7)

    def test_idle_connections_make_room_and_a_taken_port_is_an_alarm(self):
        address = (self.hosts["host1"].split(":")[0], PORT)
        idle = [self.enterContext(socket.create_connection(address)) for _ in range(40)]
        self.panel("host1")
        idle[0].settimeout(PATIENCE_SECONDS)
        self.assertEqual(idle[0].recv(1), b"")

        with socket.create_server((address[0], PORT + 1)):
            self.rewrite_plant(self.plant.read_text().replace(f"= {PORT}", f"= {PORT + 1}"))
            self.run_vplc("deploy", self.plant)
            self.wait_for(lambda: "Modbus" in str(self.status()["hosts"]["host1"]), "an alarm")
        self.wait_for(lambda: "Modbus" not in str(self.status()["hosts"]["host1"]), "its end")
        with panel_at(self.hosts["host1"], PORT + 1) as client:
            self.answer(lambda: client.read_holding_registers(0, 2))
