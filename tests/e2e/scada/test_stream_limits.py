"""Subscriptions at their stated limits, and the quality of inputs that VAR_CONFIG wires."""

import json
import pathlib
import socket
import struct

from plant_case import PlantCase, own_network
from scada_case import Subscriber, addresses_of, open_stream

PROGRAM = """FUNCTION_BLOCK Vessel
VAR Level AT %I* : INT; High : BOOL; END_VAR
High := Level > 100;
END_FUNCTION_BLOCK
VAR_GLOBAL Table : ARRAY[1..60000] OF INT; {variables} END_VAR
PROGRAM Line
VAR Tank : Vessel; Status AT %IB2 : BYTE; Lamp AT %QX0.0 : BOOL; Count : DINT; END_VAR
Tank(); Count := Count + 1;
END_PROGRAM
VAR_CONFIG Line.Tank.Level AT %IW0 : INT; END_VAR
"""
TABLES = """period = "{period}"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", inputs = 2, outputs = 1, status_at = "%IB2" }}]
"""


class StreamCase(PlantCase):
    period, variables = "50ms", 1

    def write_plant(self):
        declared = "".join(f"Filler{number} : INT;\n" for number in range(self.variables))
        self.write_small_plant(PROGRAM.format(variables=declared),
                               TABLES.format(period=self.period, network=own_network(self.folder)))

    def setUp(self):
        super().setUp()
        self.up()
        self.hosts = list(addresses_of(self.plant).values())
        self.token = (self.folder / "keys" / "read.token").read_text().strip()


class QualityTest(StreamCase):
    def test_a_wired_input_has_the_quality_of_its_address(self):
        names = ["line.Tank.Level", "line.Tank", "line.Tank.High"]
        subscriber = self.enterContext(Subscriber(self.hosts, self.token, names))

        def expect(*wanted):
            self.wait_for(
                lambda: tuple(subscriber.latest(name).get("quality") for name in names) == wanted,
                wanted)

        expect("good", "good", "good")
        self.run_vplc("coupler", self.plant, "line", "off")
        expect("silent_coupler", "silent_coupler", "good")
        self.run_vplc("force", self.plant, "line", "Tank.Level", "3")
        expect("forced", "silent_coupler", "good")

    def test_little_waits_in_the_kernel_for_a_reader_that_is_behind(self):
        ip, port = self.hosts[0].split(":")
        link = self.enterContext(socket.socket())
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        link.connect((ip, int(port)))
        body = "line.Count;" * 300
        link.sendall("POST /v1/changes?interval=10ms HTTP/1.1\r\nHost: a\r\n"
                     f"Content-Length: {len(body)}\r\n"
                     f"Authorization: Bearer {self.token}\r\n\r\n{body}".encode())
        goal = self.read("line", "Count") + 60
        self.wait_for(lambda: self.read("line", "Count") > goal, "a megabyte of changes")
        ends = [f"{struct.unpack('I', socket.inet_aton(address))[0]:08X}:{number:04X}"
                for address, number in (link.getpeername(), link.getsockname())]
        rows = map(str.split, pathlib.Path("/proc/net/tcp").read_text().splitlines())
        # The table changes as it is read, so a row can come twice.
        unsent = max(int(row[4].split(":")[0], 16) for row in rows if row[1:4] == [*ends, "01"])
        self.assertLess(unsent, 200_000)


class ManyNamesTest(StreamCase):
    variables = 5000

    def test_names_that_are_missing_hold_up_no_others(self):
        names = ["line.Count"] + [f"line.Capper{number}" for number in range(50_000)]
        with open_stream(self.hosts[0], self.token, "\n".join(names)) as answer:
            qualities = {}

            def judged():
                return list(qualities.values()).count("bad_tag")

            def answered():
                changes = json.loads(answer.readline())["changes"]
                qualities.update((each["tag"], each["quality"]) for each in changes)
                return (qualities.get("Count"), qualities.get("Capper49999")) == ("good", "bad_tag")

            # Each round looks names up for a fixed time, so a slow machine needs more rounds.
            for count in range(5000, 50_000, 5000):
                self.wait_for(lambda: answered() or judged() >= count, f"{count} tags")
            self.wait_for(answered, "every tag")


class RoomTest(StreamCase):
    def test_large_streams_are_refused_for_as_long_as_others_have_the_room(self):
        def open_of(count):
            return open_stream(self.hosts[0], self.token, "line.Lamp;" * count, "?interval=60s")

        def status_of(count):
            with open_of(count) as answer:
                return answer.status

        with open_of(125_000) as first, open_of(125_000) as second:
            self.assertEqual([first.status, second.status, status_of(5000), status_of(1000)],
                             [200, 200, 429, 200])
        self.wait_for(lambda: status_of(5000) == 200, "room")

    def test_one_stream_takes_all_the_room_and_more_names_than_a_value_has_text(self):
        names = "line.Tank.High;" * 250_000
        with open_stream(self.hosts[0], self.token, names, "?interval=60s") as answer:
            self.assertEqual(answer.status, 200)
            self.wait_for(lambda: len(json.loads(answer.readline())["changes"]) == 250_000, "all")

    def test_a_large_value_comes_once_there_is_room_for_it(self):
        host = addresses_of(self.plant)[self.primary_of("line")]

        def await_quality(answer, wanted):
            self.wait_for(lambda: wanted in [
                each["quality"] for each in json.loads(answer.readline())["changes"]], wanted)

        def open_large():
            return open_stream(host, self.token, "line.Lamp;" * 125_000, "?interval=60s")

        with open_large(), open_large():
            table = self.enterContext(open_stream(host, self.token, "line.Table"))
            await_quality(table, "no_room")
        await_quality(table, "good")
