"""A panel's request is one write, by the revision that runs, and ends with its connection."""

import json
import os
import pathlib
import signal
import socket
import struct
import time
import urllib.error
import urllib.request

from deaf_socket import deafen, let_hear
from plant_case import PATIENCE_SECONDS, PlantCase, own_network
from scada_case import addresses_of, is_confirmed, panel_at

PORT = 5020
BAD_VALUE, BUSY, NOT_GOOD = 3, 6, 11
STEPS = 60
PROGRAM = f"""PROGRAM Line
VAR Lamp AT %QX0.0 : BOOL; Torn : DINT;
    Litres : REAL := 1234567936.0; Lead : TIME := T#1.9ms; END_VAR
VAR RETAIN Recipe : ARRAY[1..{STEPS}] OF SINT; Speed : INT; Dwell : TIME;
    Alarms : WORD; Wide : WORD; END_VAR
IF Recipe[1] <> Recipe[{STEPS}] THEN Torn := Torn + 1; END_IF;
END_PROGRAM
"""
PLACES = [(f"Recipe[{step + 1}]", step, "INT") for step in range(STEPS)] + [
    ("Speed", 100, "REAL"), ("Dwell", 102, "REAL"), ("Litres", 104, "DINT"), ("Lead", 106, "INT"),
    ("Alarms", 107, "INT"), ("Wide", 108, "DINT")]
# Registers, and the value with which each stops.
RUN, STOP_BUTTON = 2, 3
STOP_VALUES = {RUN: 0, STOP_BUTTON: 1}
TABLES = """period = "{period}"
[[controller.segment]]
address = "{network}20:4200"
couplers = [{{ name = "io", outputs = 1 }}]
[modbus_server]
port = {port}
[[expose]]
tag = "line.Alarms.1"
coil = 0
writable = true
stop_value = "none"
"""


def words_of(form, value):
    return list(struct.unpack(">HH", struct.pack(form, value)))


class PanelCase(PlantCase):
    period = "50ms"

    def write_plant(self):
        text = TABLES.format(period=self.period, network=own_network(self.folder), port=PORT)
        for tag, register, kind in PLACES:
            text += f'[[expose]]\ntag = "line.{tag}"\nregister = {register}\nas = "{kind}"\n'
            text += "writable = true\n"
            text += f"stop_value = {STOP_VALUES.get(register, 'none')!r}\n"
        self.write_small_plant(PROGRAM, text)

    def setUp(self):
        super().setUp()
        self.up()
        self.hosts = addresses_of(self.plant)
        self.ip = self.hosts["host1"].split(":")[0]


class PanelWritesTest(PanelCase):
    def answer(self, request):
        """A stalled machine may make any value stale, or any write too old, for a while."""
        answers = []

        def settled():
            with panel_at(self.ip, PORT) as panel:
                answers.append(request(panel))
            return getattr(answers[-1], "exception_code", None) not in (BUSY, NOT_GOOD)

        self.wait_for(settled, "an answer")
        return answers[-1]

    def link(self):
        link = self.enterContext(socket.create_connection((self.ip, PORT), PATIENCE_SECONDS))
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return link

    @staticmethod
    def send(link, value, flags=0, register=1):
        link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, register, value), flags)

    def test_a_block_enters_one_scan_or_none_and_numbers_are_rounded(self):
        self.assertFalse(self.answer(lambda it: it.write_registers(0, [5] * STEPS)).isError())
        refusal = self.answer(lambda it: it.write_registers(0, [6] * (STEPS - 1) + [999]))
        self.assertEqual(refusal.exception_code, BAD_VALUE)
        self.assertEqual((self.read("line", "Recipe[1]"), self.read("line", "Torn")), (5, 0))
        lines = [json.loads(line) for log in self.folder.glob("data/*/audit.log")
                 for line in log.read_text().splitlines()]
        self.assertEqual({it["holder"] for it in lines if "modbus" in it["user"]}, {"no token"})

        both = words_of(">f", -12.6) + words_of(">f", 12.4)
        self.assertFalse(self.answer(lambda it: it.write_registers(100, both)).isError())
        self.assertEqual(self.read("line", "Speed"), -13)
        self.assertEqual(self.run_vplc("read", self.plant, "line", "Dwell").stdout, "T#12ms\n")
        self.assertEqual(self.answer(lambda it: it.read_holding_registers(104, 3)).registers,
                         words_of(">i", 1234567936) + [2])

    def test_a_write_ends_with_its_connection_and_that_with_a_cut(self):
        link = self.link()
        # In one packet with the connection's end, as when it is sent again after a cut.
        self.send(link, 5, socket.MSG_MORE)
        link.shutdown(socket.SHUT_WR)
        self.assertEqual(link.recv(100)[7:], bytes([0x86, BUSY]))

        link = self.link()
        deafen(link)
        ends = f":{PORT:04X} {socket.inet_aton(link.getsockname()[0])[::-1].hex().upper()}"
        ends += f":{link.getsockname()[1]:04X} "
        self.wait_for(lambda: ends not in pathlib.Path("/proc/net/tcp").read_text(), "its reset")
        let_hear(link)
        self.send(link, 6)
        self.assertRaises(ConnectionError, link.recv, 100)
        self.assertEqual(self.read("line", "Recipe[2]"), 0)

    def test_a_request_that_is_held_up_on_an_open_connection_undoes_no_later_write(self):
        def overtaken():
            with socket.create_server((self.ip, 0)) as relay, \
                    socket.create_connection(relay.getsockname()) as panel, \
                    relay.accept()[0] as network, \
                    socket.create_connection((self.ip, PORT), PATIENCE_SECONDS) as onward, \
                    panel_at(self.hosts["host2"], PORT) as elsewhere:
                self.send(panel, 1)
                if not is_confirmed(elsewhere.write_register, 1, 2):
                    return False
                onward.sendall(network.recv(100))
                answer = onward.recv(100)
            self.assertEqual(answer[7], 0x86, "the held one came last")
            return answer[8] == BUSY

        self.wait_for(overtaken, "an answer to both")
        self.assertEqual(self.read("line", "Recipe[2]"), 2)

    def test_an_older_write_of_a_bit_undoes_no_later_one_of_its_word(self):
        held = self.link()
        self.read("line", "Speed")
        self.command(107, 2)
        held.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 5, 0, 0))
        self.assertEqual(held.recv(100)[7], 0x85)
        self.assertEqual(self.read("line", "Alarms"), 2)

    def test_an_older_write_undoes_none_that_was_made_in_the_last_run(self):
        held = self.link()
        self.run_vplc("stop", self.plant, "line")
        self.command(1, 2)
        self.rewrite_plant(self.plant.read_text().replace("period =", "model_seed = 2\nperiod ="))
        self.run_vplc("deploy", self.plant)
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "line")
        self.wait_for(lambda: self.status_of("line")["standbys"], "a standby")
        self.assertFalse(self.is_made(held, 1))
        self.assertEqual(self.read("line", "Recipe[2]"), 2)

    def command(self, register, value):
        """Writes through another host, on a connection of its own."""
        def is_made():
            with panel_at(self.hosts["host2"], PORT) as panel:
                return is_confirmed(panel.write_register, register, value,
                                    stops=value == STOP_VALUES.get(register))

        self.wait_for(is_made, "a confirmed command")

    def link_from_before_a_stop(self, register):
        link = self.link()
        self.read("line", "Speed")
        self.command(register, STOP_VALUES[register])
        return link

    def send_until_ended(self, link, request):
        def is_ended():
            link.sendall(request)
            answer = link.recv(100)
            self.assertTrue(answer == b"" or answer[7] > 127, "the start was made")
            return answer == b""

        self.wait_for(is_ended, "the end of the connection")

    def test_a_start_that_is_held_up_undoes_no_later_stop_and_a_stop_behind_it_is_made(self):
        for stop in STOP_VALUES:
            held = self.link_from_before_a_stop(stop)
            self.send_until_ended(held, struct.pack(">HHHBBHH", 1, 0, 6, 1, 6, RUN, 1))
            self.send(held, 1, register=RUN)
            self.assertEqual([self.read("line", "Recipe[3]") for _ in range(3)], [0] * 3)
            self.command(RUN, 1)
            self.send(held, 0, register=RUN)
            held.close()
            self.wait_for(lambda: self.read("line", "Recipe[3]") == 0, "the stop")
        self.assertIn("before a stop from", self.run_vplc("events", self.plant).stdout)

    def test_of_a_block_that_is_held_up_only_the_stops_are_made(self):
        held = self.link_from_before_a_stop(RUN)
        self.send_until_ended(held, struct.pack(">HHHBBHHBHH", 1, 0, 11, 1, 16, RUN, 2, 4, 1, 1))
        self.assertEqual((self.read("line", "Recipe[3]"), self.read("line", "Recipe[4]")), (0, 1))

    def test_one_connection_starts_and_stops_and_an_idle_one_still_stops(self):
        def all_are_made():
            used, idle = self.link(), self.link()
            for link, value in [(used, 1), (used, 0), (used, 1), (idle, 0)]:
                self.send(link, value, register=RUN)
                if link.recv(100)[7:8] != bytes([6]):
                    return False
            return True

        self.wait_for(all_are_made, "four commands with no exception")
        self.assertEqual(self.read("line", "Recipe[3]"), 0)

    def test_a_word_fills_a_signed_register_of_its_size_with_its_bits(self):
        self.assertFalse(self.answer(lambda it: it.write_register(107, 0x8001)).isError())
        self.assertEqual(self.read("line", "Alarms"), 0x8001)
        self.assertEqual(self.answer(lambda it: it.read_holding_registers(106, 2)).registers,
                         [2, 0x8001])
        refusal = self.answer(lambda it: it.write_registers(108, words_of(">i", -1)))
        self.assertEqual(refusal.exception_code, BAD_VALUE)

    def test_a_panel_that_opens_a_connection_for_each_write_is_not_refused(self):
        def all_are_made():
            for value in range(20):
                with panel_at(self.hosts[f"host{1 + value % 2}"], PORT) as panel:
                    if not is_confirmed(panel.write_register, 1, value):
                        return False
            return True

        self.wait_for(all_are_made, "twenty writes in a row")

    def test_a_new_connection_is_in_doubt_for_no_longer_than_its_write_takes(self):
        pause = 0.2
        for value in range(20):
            time.sleep(pause)
            began = time.monotonic()
            ip = self.hosts[f"host{1 + value % 2}"].split(":")[0]
            with socket.create_connection((ip, PORT), PATIENCE_SECONDS) as link:
                self.send(link, value)
                answer = link.recv(100)
            self.assertTrue(answer[7:] not in (b"", bytes([0x86, BUSY]))
                            or time.monotonic() - began > pause, "it was refused")
            if answer[7:] == bytes([0x86, NOT_GOOD]):
                # It may yet be made, so the pause begins after one that is confirmed.
                self.command(1, value)

    def is_made(self, link, value, register=1):
        self.send(link, value, register=register)
        return link.recv(100)[7:8] == bytes([6])

    def test_an_idle_connection_stops_at_once_and_sets_a_value_after_a_poll(self):
        def all_are_made():
            idle = self.link()
            self.command(1, 4)
            if not self.is_made(idle, 0, RUN):
                return False
            self.command(1, 4)
            idle.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, 1, 1))
            idle.recv(100)
            self.read("line", "Speed")
            return self.is_made(idle, 5)

        self.wait_for(all_are_made, "both writes with no exception")
        self.assertEqual(self.read("line", "Recipe[2]"), 5)

    def test_connections_to_one_host_may_take_turns_if_each_repeats_once(self):
        def all_are_made():
            links = [self.link(), self.link()] * 3
            return all(self.is_made(link, value) or self.is_made(link, value)
                       for value, link in enumerate(links))

        self.wait_for(all_are_made, "six writes")
        self.assertEqual(self.read("line", "Recipe[2]"), 5)

    def test_connections_to_one_host_take_turns_with_no_exception_if_each_polls(self):
        def is_made_after_a_poll(link, value):
            link.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, 1, 1))
            link.recv(100)
            time.sleep(0.03)
            return self.is_made(link, value)

        def all_are_made():
            links = [self.link(), self.link()] * 3
            return all(is_made_after_a_poll(link, value) for value, link in enumerate(links))

        self.wait_for(all_are_made, "six writes with no exception")
        self.assertEqual(self.read("line", "Recipe[2]"), 5)

    def test_a_panel_whose_host_has_died_stops_on_an_idle_connection(self):
        spare = self.link()
        self.command(STOP_BUTTON, 0)
        self.signal_host("host2", signal.SIGKILL)
        self.wait_for(lambda: self.is_made(spare, 1, STOP_BUTTON), "a stop on a spare connection")
        self.assertEqual(self.read("line", "Recipe[4]"), 1)

    def test_a_stop_that_has_waited_for_over_a_second_is_made_while_its_panel_waits(self):
        link = self.link()
        self.command(STOP_BUTTON, 0)
        pid = self.pid_of("host1")
        os.kill(pid, signal.SIGSTOP)
        self.addCleanup(os.kill, pid, signal.SIGCONT)
        self.send(link, 1, register=STOP_BUTTON)
        time.sleep(1.2)
        os.kill(pid, signal.SIGCONT)
        self.assertEqual(link.recv(100)[7], 6)
        self.assertEqual(self.read("line", "Recipe[4]"), 1)

    def test_a_write_long_after_the_last_request_is_made(self):
        def all_are_made():
            link = self.link()
            for value in range(3):
                # Longer than a write may wait.
                time.sleep(1.5)
                self.send(link, value)
                if link.recv(100)[7:8] != bytes([6]):
                    return False
            return True

        self.wait_for(all_are_made, "three writes with no exception")

    def test_a_panel_may_always_have_a_request_waiting(self):
        def all_are_made():
            link = self.link()
            replies = link.makefile("rb")
            self.send(link, 0)
            for value in range(1, 50):
                self.send(link, value)
                if replies.read(struct.unpack(">HHH", replies.read(6))[2])[1] != 6:
                    link.shutdown(socket.SHUT_RDWR)
                    return False
            return True

        self.wait_for(all_are_made, "fifty writes with no exception")

    def test_the_primary_refuses_what_only_an_older_revision_allowed(self):
        def write_as_host(via, tag):
            token = (self.folder / "keys" / "operate.token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Vplc-Direct": "1", "Vplc-Via": via}
            address = self.hosts[self.primary_of("line")]
            url = f"http://{address}/v1/controllers/line/tags/{tag}"
            request = urllib.request.Request(url, b"9", headers, method="PUT")
            try:
                answer = urllib.request.urlopen(request)
            except urllib.error.HTTPError as error:
                answer = error
            with answer:
                return answer.read().decode()

        self.run_vplc("deploy", self.plant)
        self.rewrite_plant(self.plant.read_text().replace("line.Speed", "line.Torn"))
        self.run_vplc("deploy", self.plant)
        self.assertIn("the plant runs 2", write_as_host("modbus 1", "Speed"))
        self.assertIn("no longer exposed", write_as_host("mqtt 1", "Speed"))
        self.assertEqual(self.read("line", "Speed"), 0)
        self.wait_for(lambda: '"done"' in write_as_host("mqtt 1", "Dwell"), "an allowed write")


class SlowControllerTest(PanelCase):
    period = "4500ms"

    def test_the_first_read_waits_for_the_next_scan(self):
        # This ends just after a scan, so the next is further off than any fixed wait.
        self.read("line", "Speed")
        with panel_at(self.ip, PORT, timeout=PATIENCE_SECONDS) as panel:
            self.assertFalse(panel.read_holding_registers(0, 1).isError())
