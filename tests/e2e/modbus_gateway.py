"""A Modbus TCP gateway that takes one connection at a time: modbus_gateway.py IP PORT.

Each unit has holding registers. It prints each connection, and each change of a unit's first
register, as JSON. SIGUSR1 makes unit 2 silent or lets it answer again. SIGUSR2 drops the
connection.
"""

import asyncio
import collections
import json
import signal
import struct
import sys

READ, WRITE = 3, 16


class Gateway:
    def __init__(self) -> None:
        self.units: dict[int, bytearray] = collections.defaultdict(lambda: bytearray(16))
        self.client: asyncio.StreamWriter | None = None
        self.silent = False

    def toggle(self) -> None:
        self.silent = not self.silent

    def drop(self) -> None:
        if self.client:
            self.client.close()

    def answer(self, unit: int, request: bytes) -> bytes:
        function, first, count = struct.unpack(">BHH", request[:5])
        span = slice(2 * first, 2 * (first + count))
        if function == READ:
            return bytes([READ, 2 * count]) + self.units[unit][span]
        assert function == WRITE
        if self.units[unit][span] != request[6:]:
            self.units[unit][span] = request[6:]
            print(json.dumps({"unit": unit, "value": int.from_bytes(self.units[unit][:2], "big")}))
        return request[:5]

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.client:
            writer.close()
            return
        self.client = writer
        print(json.dumps({"connected": True}))
        try:
            while True:
                number, _, length, unit = struct.unpack(">HHHB", await reader.readexactly(7))
                request = await reader.readexactly(length - 1)
                if not (self.silent and unit == 2):
                    answer = self.answer(unit, request)
                    writer.write(struct.pack(">HHHB", number, 0, len(answer) + 1, unit) + answer)
        except (asyncio.IncompleteReadError, ConnectionError):
            self.client = None


async def main(ip: str, port: str) -> None:
    gateway = Gateway()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, gateway.toggle)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, gateway.drop)
    await (await asyncio.start_server(gateway.serve, ip, int(port))).serve_forever()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
