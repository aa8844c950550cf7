"""Reads a stored revision, and gives it as the older formats had it: one JSON object."""

import base64
import ctypes
import io
import json
import re
import struct
from collections.abc import Callable
from typing import Any

MOST_BYTES = 1 << 24


class Bulk(io.BytesIO):
    def number(self, code: str) -> int:
        return struct.unpack("<" + code, self.read(struct.calcsize(code)))[0]

    def run(self) -> bytes:
        return self.read(self.number("I"))

    def text(self) -> str:
        return self.run().decode()

    def each(self, read: Callable[[], Any]) -> list[Any]:
        return [read() for _ in range(self.number("I"))]

    def pairs(self, read: Callable[[], Any]) -> list[list[Any]]:
        return self.each(lambda: [self.text(), read()])

    def sources(self) -> dict[str, Any]:
        sources = {
            "files": self.pairs(self.text),
            "program_name": self.text(),
            "step_budget": self.number("I"),
            "initial_values": self.pairs(self.text),
        }
        couplers = self.text()
        return {**sources, "io": json.loads(couplers)} if couplers else sources

    def placement(self) -> dict[str, Any]:
        return {
            "seats": self.each(self.text),
            "pinned": self.each(self.text),
            "period_class": self.number("I"),
            "phase_ns": self.number("q"),
            "order": list(self.run()),
            "closed": self.number("B"),
        }


def renumbered(stored: bytes, number: int) -> bytes:
    """With no checksum of its first line, as 0.6.0 wrote it, so that it does not seem damaged."""
    stored = re.sub(rb'"checksum":"\w+",', b"", stored, count=1)
    return re.sub(rb'"number":\d+', b'"number":%d' % number, stored, count=1)


def without(stored: bytes, key: str) -> bytes:
    """As a release wrote it that had neither that key nor a checksum."""
    head, _, packed = stored.partition(b"\n")
    kept = {name: value for name, value in json.loads(head).items()
            if name not in (key, "checksum", "signature")}
    return json.dumps(kept).encode() + b"\n" + packed


def decode(stored: bytes) -> dict[str, Any]:
    head, _, packed = stored.partition(b"\n")
    revision = json.loads(head)
    if not packed:
        return revision
    flat = ctypes.create_string_buffer(MOST_BYTES)
    zstd = ctypes.CDLL("libzstd.so.1")
    size = zstd.ZSTD_decompress(
        flat, ctypes.c_size_t(MOST_BYTES), packed, ctypes.c_size_t(len(packed))
    )
    bulk = Bulk(flat.raw[:size])
    return {
        **revision,
        "format": 4,
        "description": bulk.text(),
        "controllers": dict(bulk.pairs(bulk.sources)),
        "placements": dict(bulk.pairs(bulk.placement)),
        "texts": [base64.b64encode(text).decode() for _, text in bulk.pairs(bulk.run)],
    }
