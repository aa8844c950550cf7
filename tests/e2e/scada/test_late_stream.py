"""A stream is opened while its host stands still."""

import contextlib
import http.server
import json
import threading
import time

from calls.test_order import OrderCase


class LateStreamTest(OrderCase):
    def test_it_is_opened_anew_though_it_brings_a_whole_sample(self):
        lives = []

        class Thawing(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                time.sleep(2)
                began = time.monotonic()
                samples = [{"item": 0, "epoch": 1, "cycle": 1, "time": 0, "asked": 0, "next": 0,
                            "whole": True, "entries": []}]
                with contextlib.suppress(OSError):
                    self.wfile.write(b'HTTP/1.0 200 OK\r\n\r\n{"clock":0,"samples":[]}\n')
                    while True:
                        clock = int((time.monotonic() - began) * 1e9)
                        line = json.dumps({"clock": clock, "samples": samples})
                        self.wfile.write(line.encode() + b"\n")
                        samples = []
                        time.sleep(0.1)
                lives.append(time.monotonic() - began)

        host = self.enterContext(http.server.ThreadingHTTPServer((self.ip("host1"), 4100), Thawing))
        threading.Thread(target=host.serve_forever, daemon=True).start()
        self.addCleanup(host.shutdown)
        self.start("subscribe", self.plant, "line.Run")
        self.wait_for(lambda: any(life < 2 for life in lives), "a stream that is given up soon")
