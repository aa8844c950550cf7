"""Keeps tests that run side by side off each other's loopback addresses."""

import contextlib
import errno
import pathlib
import socket
import tempfile


def network_of(address):
    """Such as "127.5.6." for "127.5.6.1:2000"."""
    return address[:address.rindex(".") + 1]


@contextlib.contextmanager
def own_folder(prepare):
    """A temporary folder with a network that no other test has.

    `prepare` fills a folder and returns its network. That follows from the folder's name, and
    there are so few that two tests would now and then get the same.
    """
    while True:
        with tempfile.TemporaryDirectory() as name, socket.socket(socket.AF_UNIX) as claim:
            folder = pathlib.Path(name)
            network = prepare(folder)
            try:
                claim.bind(f"\0vplc-test-{network}")  # The kernel frees it however the test ends.
            except OSError as error:
                if error.errno == errno.EADDRINUSE:
                    continue
                raise
            yield folder
            return
