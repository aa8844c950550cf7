"""Cuts one TCP connection as a network would, with no need of root."""

import ctypes
import socket
import struct

ATTACH_FILTER, DETACH_FILTER = 26, 27
RETURN = 6


def deafen(link: socket.socket) -> None:
    """The kernel drops every packet for it, and so acknowledges none."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", RETURN, 0, 0, 0))
    link.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER,
                    struct.pack("HP", 1, ctypes.addressof(program)))


def let_hear(link: socket.socket) -> None:
    link.setsockopt(socket.SOL_SOCKET, DETACH_FILTER, 0)
