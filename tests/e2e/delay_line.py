"""Stands in for the switch between the hosts and the cabinet, whose port must be unplugged.

Each frame from the cabinet waits for as many seconds as the argument says.
"""

import collections
import select
import socket
import sys
import time

ALL_PROTOCOLS = 3
HOST_PORTS = ("io-host1", "io-host2", "io-host3")


def without_udp_checksum(frame):
    """The sender has left that to its network card."""
    is_udp = frame[12:14] == b"\x08\0" and frame[23] == socket.IPPROTO_UDP
    return frame[:40] + bytes(2) + frame[42:] if is_udp else frame


tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
waiting = collections.deque()
while True:
    patience = max(waiting[0][0] - time.monotonic(), 0) if waiting else None
    if select.select([tap], [], [], patience)[0]:
        frame, (port, _, way, *_) = tap.recvfrom(2000)
        if way != socket.PACKET_OUTGOING and port in HOST_PORTS:
            tap.sendto(without_udp_checksum(frame), ("io-cabinet", 0))
        elif way != socket.PACKET_OUTGOING and port == "io-cabinet":
            waiting.append((time.monotonic() + float(sys.argv[1]), without_udp_checksum(frame)))
    while waiting and waiting[0][0] <= time.monotonic():
        frame = waiting.popleft()[1]
        for port in HOST_PORTS:
            tap.sendto(frame, (port, 0))
