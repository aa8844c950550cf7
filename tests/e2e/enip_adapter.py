"""Mock EtherNet/IP adapters, one at each address given. Each logs what it sees as lines of JSON.

Assembly 150 takes a count and an echo, and assembly 100 gives that count back. Ownership follows
the rules seen in OpENer. The end of a connection makes the count 0. It takes outputs from the cable
itself, to know which machine sent them. SIGUSR1 has the first adapter send five bad packets.

$ADAPTER_QUIRKS may have these words: "no-status" answers ListIdentity with nothing, "slow-timer"
sends inputs a fifth late, and "port-2222" sends them from that port. With "runs-once" its status
says "run" in only one answer, which it logs, and with "mute" in none. With "multicast" it
can send its inputs to a group, and SIGURG then sets their top bit for two packets. SIGUSR2 lets the
connection time out while another scanner has one to the same inputs, so that those go on.
With "hangs-up" it then opens the next connection, but ends the session without saying so.
"""

import asyncio
import json
import os
import random
import signal
import socket
import struct
import sys
import time

ASSEMBLIES = bytes.fromhex("20 04 24 97 2C 96 2C 64")
KEY = struct.pack("<BBHHHBB", 0x34, 4, 65000, 12, 7, 0x82, 1)
POISON = 0xFFFFFFFF
QUIRKS = os.environ.get("ADAPTER_QUIRKS", "").split()


def inputs(connection_id, number, count):
    return struct.pack("<HHHIIHHHI", 2, 0x8002, 8, connection_id, number % 2**32, 0xB1, 6,
                       number % 2**16, count)


class Adapter:
    def __init__(self, ip):
        self.ip, self.owner, self.last, self.count = ip, None, None, 0
        self.port, self.sender = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.jam_in_scan, self.is_mute, self.group, self.pulse = None, "mute" in QUIRKS, None, 0
        self.is_shared, self.producer = False, None
        self.port.bind((ip, 2222))
        self.sender.bind((ip, 0))
        if "port-2222" in QUIRKS:
            self.sender = self.port
        self.sender.setblocking(False)

    def log(self, event, **facts):
        print(json.dumps({"event": event, "time": time.monotonic(), **facts}))

    def end(self, event):
        if not self.is_shared:
            self.producer.cancel()
        self.owner, self.last, self.count = None, None, 0
        self.log(event, count=0, echo=0, writer="-")

    def open(self, request, peer):
        (input_id, triad, multiplier, rpi, outward, _, inward,
         transport, words) = struct.unpack_from("<6xI8sB3xIHIHBB", request)
        path = request[36:]
        assert (transport, len(path), outward >> 9) == (1, 2 * words, 36)
        to_group = {20: True, 36: False}[inward >> 9]
        path = path.removeprefix(KEY)
        for is_wrong, *status in ((path[0] == 0x34, 0x114), (path[:8] != ASSEMBLIES, 0x117),
                                  (outward % 512 != 14, 0x127, 14), (inward % 512 != 6, 0x128, 6),
                                  (to_group and "multicast" not in QUIRKS, 0x124),
                                  (self.owner and self.owner[1] == triad, 0x100),
                                  (self.owner, 0x106)):
            if is_wrong:
                if to_group and status == [0x100]:
                    self.log("still open")
                return struct.pack(f"<BB{len(status)}H8s2x", 1, len(status), *status, triad)
        self.owner, self.taken, self.runs = (peer, triad), None, False
        self.group = "239.192.1." + self.ip.rpartition(".")[2] if to_group else None
        if not self.is_shared:
            self.input_id, self.sent = random.getrandbits(32) if to_group else input_id, 2**32 - 50
        self.output_id = random.getrandbits(32)
        self.timeout = (4 << multiplier) * rpi / 1e6
        self.ends_at = time.monotonic() + max(self.timeout, 10)
        if self.is_shared:
            self.producer.cancel()
        self.producer = asyncio.create_task(
            self.produce(rpi / 1e6 * (1.2 if "slow-timer" in QUIRKS else 1)))
        self.log("opened", originator=peer, config=list(path[10:]), timeout=self.timeout)
        return struct.pack("<2xII8sII2x", self.output_id, self.input_id, triad, rpi, rpi)

    def close(self, request, peer):
        if self.owner != (peer, request[2:10]):
            return struct.pack("<BBH8s2x", 1, 1, 0x107, request[2:10])
        self.end("closed")
        return struct.pack("<2x8s2x", request[2:10])

    async def produce(self, rpi):
        due = time.monotonic()
        while self.is_shared or due < self.ends_at:
            self.sent += 1
            jam = 0x80 * (self.count >> 16 == self.jam_in_scan) | (self.pulse > 0) << 31
            self.pulse = max(self.pulse - 1, 0)
            try:
                self.sender.sendto(inputs(self.input_id, self.sent, self.count | jam),
                                   (self.group or self.owner[0], 2222))
            except OSError:
                pass
            due = max(due + rpi, time.monotonic())
            await asyncio.sleep(due - time.monotonic())
            read_cable()
        self.end("timed out")

    def consume(self, packet, peer, writer):
        *form, connection_id, number, kind, size, _, runs, count, echo = struct.unpack(
            "<HHHIIHHHIII", packet)
        assert (*form, kind, size) == (2, 0x8002, 8, 0xB1, 14)
        if not self.owner or (peer, connection_id) != (self.owner[0], self.output_id):
            return
        if self.taken is not None and number <= self.taken:
            return self.log("ignored", writer=writer)
        self.taken, self.count, self.runs = number, count if runs else 0, runs
        self.ends_at = time.monotonic() + self.timeout
        if self.last != (self.count, writer):
            self.last = self.count, writer
            self.log("outputs", count=self.count, echo=echo, writer=writer)

    def jam(self):
        """Sets input bit 7 for one scan of examples/redundant, which sends each scan's number."""
        self.pulse = 2 * ("multicast" in QUIRKS)
        self.jam_in_scan = None if self.pulse else (self.count >> 16) + 1

    def time_out_beside_another(self):
        self.is_shared = True
        self.end("timed out")

    def spoil(self):
        to = self.owner[0], 2222
        good = inputs(self.input_id, self.sent + 1, POISON)
        for packet in (good[:-1], good + b"\0", inputs(self.input_id ^ 1, self.sent + 1, POISON),
                       inputs(self.input_id, self.sent - 1, POISON)):
            self.sender.sendto(packet, to)
        with socket.socket(type=socket.SOCK_DGRAM) as stranger:
            stranger.sendto(good, to)

    def identity(self):
        status = 5 if self.is_mute else 0x30 if not self.owner else 0x61 if self.runs else 0x71
        if status == 0x61 and "runs-once" in QUIRKS:
            self.is_mute = True
            self.log("said run")
        item = struct.pack("<H16xHHHBBHI5pB", 1, 65000, 12, 7, 2, 1, status, 1, b"mock", 3)
        return struct.pack("<HHH", 1, 0x0C, len(item)) + item

    async def serve(self, reader, writer):
        try:
            while True:
                command, size, context = struct.unpack("<HH8x12s", await reader.readexactly(24))
                data = await reader.readexactly(size)
                if command == 0x63 and "no-status" not in QUIRKS:
                    data = self.identity()
                if command == 0x6F:
                    service = {0x54: self.open, 0x4E: self.close}[data[16]]
                    answer = service(data[22:], writer.get_extra_info("peername")[0])
                    data = data[:14] + struct.pack("<HH", len(answer) + 2, data[16] | 0x80) + answer
                    if service == self.open and answer[0] == 0 and self.group:
                        if self.is_shared and "hangs-up" in QUIRKS:
                            return writer.close()
                        data = data[:6] + b"\3" + data[7:] + struct.pack("<HH", 0x8001, 16)
                        data += struct.pack(">HH4s8x", 2, 2222, socket.inet_aton(self.group))
                writer.write(struct.pack("<HHI4x12s", command, len(data), 77, context) + data)
        except (asyncio.IncompleteReadError, OSError):
            writer.close()


def read_cable():
    while True:
        try:
            frame, (*_, mac) = CABLE.recvfrom(2000)
        except BlockingIOError:
            return
        adapter = ADAPTERS.get(socket.inet_ntoa(frame[16:20]))
        if adapter and frame[9] == socket.IPPROTO_UDP and frame[22:24] == (2222).to_bytes(2):
            adapter.consume(frame[28:], socket.inet_ntoa(frame[12:16]), mac.hex(":"))


async def main():
    loop = asyncio.get_running_loop()
    loop.set_exception_handler(lambda _, what: print(json.dumps({"event": repr(what)})))
    loop.add_reader(CABLE, read_cable)
    loop.add_signal_handler(signal.SIGUSR1, ADAPTERS[sys.argv[1]].spoil)
    loop.add_signal_handler(signal.SIGURG, ADAPTERS[sys.argv[1]].jam)
    loop.add_signal_handler(signal.SIGUSR2, ADAPTERS[sys.argv[1]].time_out_beside_another)
    for ip, adapter in ADAPTERS.items():
        await asyncio.start_server(adapter.serve, ip, 44818)
    await asyncio.Future()


CABLE = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
CABLE.setblocking(False)
ADAPTERS = {ip: Adapter(ip) for ip in sys.argv[1:]}
asyncio.run(main())
