"""Another EtherNet/IP scanner beside a plant of cabinet_plant.py, such as a logger."""

import contextlib
import itertools
import socket
import struct
import threading
import time

from cabinet_plant import give_up

RPI = 10_000
INPUT_ONLY = bytes.fromhex("20 04 24 97 2C 98 2C 64")


def listen_in(address):
    """Opens an input-only connection with multicast inputs, and keeps it. Gives its session."""

    def ask(command, session, data):
        client.sendall(struct.pack("<HHI16x", command, len(data), session) + data)
        return client.recv(1000)

    def beat():
        udp = socket.socket(type=socket.SOCK_DGRAM)
        for number in itertools.count(1):
            packet = struct.pack("<HHHIIHHH", 2, 0x8002, 8, own_id, number, 0xB1, 2, number % 65536)
            with contextlib.suppress(OSError):  # The plant has been taken down.
                udp.sendto(packet, (address, 2222))
            time.sleep(RPI / 1e6)

    client = socket.create_connection((address, 44818), 5)
    session = int.from_bytes(ask(0x65, 0, b"\1\0\0\0")[4:8], "little")
    terms = struct.pack("<IIHHIIIHIHB", 0, 1, 77, 1, 12345, 7, RPI, 0x4802, RPI, 0x280A, 1)
    message = bytes.fromhex("54 02 20 06 24 01 0A 02") + terms + bytes([4]) + INPUT_ONLY
    reply = ask(0x6F, session, struct.pack("<6xH4xHH", 2, 0xB2, len(message)) + message)
    reply[42] == 0 or give_up("the adapter takes no second connection: " + reply[40:].hex())
    own_id = int.from_bytes(reply[44:48], "little")
    threading.Thread(target=beat, daemon=True).start()
    return client
