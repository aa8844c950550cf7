"""A real Prometheus that scrapes a plant, and evaluates the packaged rules."""

import contextlib
import http.client
import json
import os
import pathlib
import subprocess
import urllib.parse

RULES = pathlib.Path(__file__).resolve().parents[2] / "packaging" / "prometheus" / "alerts.yml"


class Prometheus:
    def __init__(self, folder, addresses, scrape_seconds):
        """`folder` is the plant's, and `addresses` are its hosts'."""
        job = {
            "job_name": "vplc",
            "authorization": {"credentials_file": str(folder / "keys" / "read.token")},
            "static_configs": [{"targets": addresses}],
        }
        interval = f"{scrape_seconds}s"
        config = folder / "prometheus.yml"
        config.write_text(json.dumps({
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": [str(RULES)],
            "scrape_configs": [job],
        }))
        # No other plant uses this one's loopback addresses.
        self.address = addresses[0].split(":")[0] + ":19090"
        self.process = subprocess.Popen(
            [
                "prometheus",
                f"--config.file={config}",
                f"--storage.tsdb.path={folder / 'series'}",
                f"--web.listen-address={self.address}",
                "--log.level=error",
            ],
            # Or it collects garbage with a thread for each of the machine's CPUs.
            env=os.environ | {"GOMAXPROCS": "2"},
        )

    def stop(self):
        self.process.kill()
        self.process.wait()

    def query(self, query):
        """The values that match, which are none while Prometheus is starting."""
        connection = http.client.HTTPConnection(self.address)
        with contextlib.closing(connection), contextlib.suppress(ConnectionRefusedError):
            connection.request("GET", "/api/v1/query?" + urllib.parse.urlencode({"query": query}))
            answer = connection.getresponse()
            if answer.status == 200:
                return [float(each["value"][1]) for each in json.load(answer)["data"]["result"]]
        return []
