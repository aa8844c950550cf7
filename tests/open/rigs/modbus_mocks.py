"""A Modbus server on loopback: a gateway whose units can die, and a CiA 402 drive."""

import socket
import struct
import threading
import time


class Gateway:
    """It serves one request at a time. A dead unit gives exception 11 after `patience`."""

    def __init__(self, port, patience=0):
        self.dead, self.words, self.asked_at, self.patience = set(), {}, {}, patience
        self.bus = threading.Lock()
        self.listener = socket.create_server(("127.0.7.50", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            peer, _ = self.listener.accept()
            peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.talk, args=[peer], daemon=True).start()

    def inputs(self, unit):
        return self.words.get(unit, []) + [0] * 8

    def talk(self, peer):
        try:
            while head := peer.recv(7, socket.MSG_WAITALL):
                body, unit = peer.recv(head[5] - 1, socket.MSG_WAITALL), head[6]
                count = body[4]
                with self.bus:
                    self.asked_at[unit] = time.monotonic()
                    if unit in self.dead:
                        time.sleep(self.patience)
                        reply = bytes([body[0] | 0x80, 11])
                    elif body[0] == 16:
                        self.words[unit] = list(struct.unpack(f">{count}H", body[6:]))
                        reply = body[:5]
                    else:
                        words = self.inputs(unit)[:count]
                        reply = bytes([body[0], 2 * count]) + struct.pack(f">{count}H", *words)
                peer.send(head[:4] + struct.pack(">HB", len(reply) + 1, unit) + reply)
        except OSError:
            pass
        peer.close()


class Drives(Gateway):
    """Each unit is a drive whose quick stop takes `seconds`."""

    def __init__(self, port, seconds):
        self.seconds, self.state, self.since = seconds, {}, {}
        super().__init__(port)

    def inputs(self, unit):
        control, mode, low, high = self.words.get(unit, [0] * 4)
        old = new = self.state.get(unit, 0x40)
        if not control & 2:
            new = 0x40
        elif old == 0x07:
            new = 0x40 if time.monotonic() > self.since[unit] + self.seconds else old
        elif not control & 4:
            new = 0x07 if old == 0x27 else 0x40
        elif control & 15 == 6 or old != 0x40:
            new = {6: 0x21, 7: 0x23, 15: 0x27}.get(control & 15, old)
        if new != old:
            self.since[unit] = time.monotonic()
        self.state[unit] = new
        return [new, mode, low, high]


def device(unit, port, at, keys):
    words = 'first = 0, count = 4, word_order = "low_first"'
    return f"""[[controller.device]]
name = "u{unit}"
inputs_at = {at}
outputs_at = {at}
{keys}
[controller.device.modbus]
address = "127.0.7.50:{port}"
unit = {unit}
watchdog_register = "none"
read = {{ table = "input_registers", {words} }}
write = {{ table = "holding_registers", {words} }}
"""
