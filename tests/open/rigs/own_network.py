"""The rigs make bridges and flush firewall rules, which must never touch the caller's network."""

import ctypes
import functools
import subprocess
import sys

CLONE_NEWNET = 0x40000000


@functools.cache
def enter_own_network():
    """Moves this process into a new network namespace, or ends it."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        print("could not set up: it needs the right to make a network namespace")
        sys.exit(2)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
