#!/usr/bin/env python3
"""Times the commands and the API calls on a generated plant that runs on this machine.

    bench/commands.py FOLDER GENERATE_OPTION...

It prints the least and the most seconds of each. The deploy changes the motion controllers, and
calls on a controller go to one of them. The plant must have at least four hosts.
"""

import http.client
import json
import os
import pathlib
import signal
import subprocess
import sys
import time
import tomllib

VPLC = os.environ.get("VPLC", str(pathlib.Path(__file__).parents[1] / "build" / "vplc"))
REPEATS = 3
SECONDS_TO_START = 60


def vplc(*words):
    done = subprocess.run([VPLC, *map(str, words)], capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"vplc {words[0]}: {done.stderr[:1000]}")
    return done.stdout


def measure(steps, repeats=REPEATS):
    """Runs the steps in turn, so that one may undo another."""
    seconds: dict[str, list[float]] = {name: [] for name in steps}
    for _ in range(repeats):
        for name, step in steps.items():
            began = time.monotonic()
            step()
            seconds[name].append(time.monotonic() - began)
    for name, all_times in seconds.items():
        print(f"{name:52} {min(all_times):7.3f} {max(all_times):7.3f}", flush=True)


class RunningPlant:
    def __init__(self, folder):
        self.folder, self.file = folder, folder / "plant.toml"
        description = tomllib.loads(self.file.read_text())
        self.host = description["host"][-1]
        self.controller = next(
            each["name"] for each in description["controller"] if "motion" in each["name"]
        )
        self.token = (folder / "keys" / "operate.token").read_text().strip()

    def await_protection(self):
        give_up = time.monotonic() + SECONDS_TO_START
        while time.monotonic() < give_up:
            controllers = json.loads(vplc("status", self.file, "--json"))["controllers"]
            if all(each["state"] == "protected" for each in controllers):
                return
            time.sleep(0.5)
        raise RuntimeError("the plant did not become protected")

    def command(self, name, *words):
        return lambda: vplc(name, self.file, *words)

    def call(self, method, path, body=None):
        connection = http.client.HTTPConnection(self.host["address"])
        path = path.replace("NAME", self.controller).replace("HOST", self.host["name"])
        connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
        answer = connection.getresponse()
        text = answer.read()
        connection.close()
        if answer.status != 200:
            raise RuntimeError(f"{method} {path}: {text!r}")
        return text

    def time_calls(self, *calls):
        steps = {f"{each[0]} {each[1]}": lambda each=each: self.call(*each) for each in calls}
        measure(steps, repeats=1 if len(calls) > 8 else REPEATS)

    def time_dry_run(self):
        source = self.folder / "programs" / "motion.st"
        source.write_text(source.read_text().replace("END_VAR", "Added : DINT; END_VAR", 1))
        measure({"deploy --dry-run": self.command("deploy", "--dry-run")})

    def time_deploy(self):
        measure({"deploy": self.command("deploy")}, repeats=1)
        paths = ("/v1/controllers/NAME/revision", "/v1/hosts/HOST/revision")
        self.time_calls(*(("PUT", path, "2") for path in paths))

    def time_commands(self):
        name, backup = self.controller, self.folder / "backup.txt"
        measure({"status": self.command("status"), "tags": self.command("tags", name)})
        on_controller = {
            "read": self.command("read", name, "Produced"),
            "watch": self.command("watch", name, "Produced", "--count", 1),
            "write": self.command("write", name, "BatchTarget", 5),
            "force": self.command("force", name, "BatchTarget", 5),
            "force --release-all": self.command("force", name, "--release-all"),
            "backup": self.command("backup", name, backup),
            "restore": self.command("restore", name, backup),
            "stop": self.command("stop", name),
            "start": self.command("start", name),
            "resume": self.command("resume", name),
        }
        measure(on_controller, repeats=1)

    def time_api(self):
        reports = ["status", "overview", "host", "controllers/NAME/tags"]
        reports += ["hosts/HOST/programs", "hosts/HOST/description"]
        self.time_calls(("GET", "/metrics"), *(("GET", f"/v1/{path}") for path in reports))
        base = "/v1/controllers/NAME"
        (backup,) = json.loads(self.call("GET", f"{base}/retained"))["values"]
        self.time_calls(
            *(("GET", f"{base}/{path}") for path in ("tags/Produced", "forces", "retained")),
            *(("PUT", f"{base}/{path}/BatchTarget", "6") for path in ("tags", "forces")),
            *(("DELETE", f"{base}/{path}") for path in ("forces/BatchTarget", "forces")),
            *(("PUT", f"{base}/{path}", backup) for path in ("retained", "retained/partial")),
            *(("POST", f"{base}/{path}") for path in ("stop", "start", "resume", "force-restart")),
            ("POST", "/v1/hosts/HOST/drain"),
            ("POST", "/v1/hosts/HOST/undrain"),
        )

    def time_drain(self):
        steps = {
            "drain": self.command("drain", "host01"),
            "drain --undo": self.command("drain", "host01", "--undo"),
        }
        measure(steps, repeats=1)


def main():
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    folder = pathlib.Path(sys.argv[1])
    vplc("generate", folder, *sys.argv[2:])
    plant = RunningPlant(folder)
    vplc("check", plant.file)
    up = subprocess.Popen([VPLC, "up", plant.file], stdout=subprocess.DEVNULL)
    try:
        measure({"up, until all are protected": plant.await_protection}, repeats=1)
        plant.time_dry_run()
        plant.time_commands()
        plant.time_api()
        plant.time_drain()
        plant.time_deploy()
    finally:
        up.send_signal(signal.SIGINT)
        measure({"up, until it has stopped": up.wait}, repeats=1)


if __name__ == "__main__":
    main()
