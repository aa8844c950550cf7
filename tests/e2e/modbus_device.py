"""A Modbus TCP device, served by pymodbus: modbus_device.py IP PORT DELAY_MS.

Its input registers echo its holding registers, and its discrete inputs its coils. It prints each
change of its outputs as JSON. SIGUSR1 turns the delay before each answer on or off.
"""

import asyncio
import json
import logging
import signal
import sys
import time

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import StartAsyncTcpServer

# Unless FEED changes at least every TIMEOUT_MS, all outputs drop to zero.
FEED, TIMEOUT_MS = 100, 101


class Device(ModbusSlaveContext):
    def __init__(self, delay):
        registers = ModbusSequentialDataBlock(0, [0] * 128)
        coils = ModbusSequentialDataBlock(0, [False] * 16)
        super().__init__(hr=registers, ir=registers, co=coils, di=coils, zero_mode=True)
        self.registers, self.coils = registers.values, coils.values
        self.delay, self.slow = delay, False
        self.watchdog = None
        self.shown = {"count": 0, "coils": []}

    def toggle_delay(self):
        self.slow = not self.slow

    def validate(self, function, address, count=1):
        if self.slow:
            time.sleep(self.delay)
        return super().validate(function, address, count)

    def setValues(self, function, address, values):
        fed = self.registers[FEED]
        super().setValues(function, address, values)
        if self.registers[FEED] != fed:
            if self.watchdog:
                self.watchdog.cancel()
            seconds = self.registers[TIMEOUT_MS] / 1000
            self.watchdog = asyncio.get_running_loop().call_later(seconds, self.drop)
        self.show()

    def drop(self):
        self.registers[:FEED] = [0] * FEED
        self.coils[:] = [False] * len(self.coils)
        self.show()

    def show(self):
        outputs = {
            "count": self.registers[0] | self.registers[1] << 16,
            "coils": [number for number, on in enumerate(self.coils) if on],
        }
        if outputs != self.shown:
            print(json.dumps(outputs | {"time": time.monotonic()}))
            self.shown = outputs


async def main(ip, port, delay_ms):
    device = Device(float(delay_ms) / 1000)
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, device.toggle_delay)
    context = ModbusServerContext(device)
    await StartAsyncTcpServer(context, address=(ip, int(port)), allow_reuse_address=True)


if __name__ == "__main__":
    logging.disable(logging.ERROR)  # pymodbus logs each closed connection as one.
    asyncio.run(main(*sys.argv[1:]))
