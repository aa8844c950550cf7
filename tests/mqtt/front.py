"""Stands before a broker, and makes it slow, old or unreachable for one connection."""

import contextlib
import socket
import threading
import time

UNACCEPTABLE_VERSION = bytes([0x20, 2, 0, 1])


class Front:
    def __init__(self, ip: str, broker_ip: str) -> None:
        self.server = socket.create_server((ip, 1883))
        self.broker = (broker_ip, 1883)
        # Bytes a second from each client. Its kernel takes far more than that.
        self.rate = 1e9
        self.knows_version_5 = True
        # Of the edge node's latest connection.
        self.node: socket.socket | None = None
        threading.Thread(target=self.accept, daemon=True).start()

    def close(self) -> None:
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self.server.accept()[0]
                threading.Thread(target=self.serve, args=(client,), daemon=True).start()

    def serve(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError):
            hello = client.recv(4096)
            if b"MQTT\5" in hello and not self.knows_version_5:
                return client.sendall(UNACCEPTABLE_VERSION)
            if b"NDEATH" in hello:
                self.node = client
            with socket.create_connection(self.broker) as broker:
                broker.sendall(hello)
                back = threading.Thread(target=self.carry, args=(broker, client, False))
                back.daemon = True
                back.start()
                self.carry(client, broker, True)
                back.join()

    def carry(self, source: socket.socket, sink: socket.socket, paced: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1024):
                sink.sendall(data)
                time.sleep(paced * len(data) / self.rate)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
