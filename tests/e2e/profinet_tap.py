"""Prints a line of JSON for each frame of PROFINET outputs that enters the switch `io`.

It knows only the stations of test_profinet.py, whose outputs begin at the second byte of the data.
All frames that enter the switch also go to the capture file that its argument names.
"""

import json
import socket
import struct
import sys

ALL_PROTOCOLS = 3
RUNNING = 0x10

tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
with open(sys.argv[1], "wb", buffering=0) as capture:
    capture.write(struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 65_535, 1))
    while True:
        frame, (port, _, way, *_) = tap.recvfrom(2000)
        if way == socket.PACKET_OUTGOING or not port.startswith("io-"):
            continue
        capture.write(struct.pack("<8xII", len(frame), len(frame)) + frame)
        kind, frame_id = struct.unpack_from(">HH", frame, 12)
        if port.startswith("io-host") and kind == 0x8892 and 0x8000 <= frame_id < 0xFC00:
            count, echo = struct.unpack_from("<II", frame, 17)
            print(json.dumps({"to": frame[:6].hex(), "id": frame_id, "writer": port[3:],
                              "count": count, "echo": echo, "runs": bool(frame[-2] & RUNNING),
                              "counter": int.from_bytes(frame[-4:-2], "big")}))
