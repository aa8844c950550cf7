"""examples/redundant, with each host and each device in a network namespace."""

import contextlib
import os
import pathlib
import shutil
import signal

from plant_case import VPLC, PlantCase
from stock_line import HOSTS, Machine, StockLine

HERE = pathlib.Path(__file__).parent
PYTHON = ("/usr/bin/python3", "-u")
NETWORKS = "ab"
# The last byte of each machine's addresses, and its networks.
PORTS = {host: (host[-1], NETWORKS) for host in HOSTS} | {
    "belt": (50, NETWORKS), "filler": (51, NETWORKS), "front": (60, "a"), "back": (61, "b")}
CABLES = [(machine, network) for machine, (_, networks) in PORTS.items() for network in networks]
DEVICES = {
    "belt": (pathlib.Path(VPLC).with_name("modbus_device"), "0.0.0.0", "502"),
    "filler": (*PYTHON, HERE / "modbus_device.py", "0.0.0.0", "502", "0"),
    "front": (*PYTHON, HERE / "enip_adapter.py", "198.18.0.60"),
    "back": (*PYTHON, HERE / "enip_adapter.py", "198.18.1.61"),
}


def cables_of(end):
    """Those of a machine or a network."""
    return [cable for cable in CABLES if end in cable]


def scan_of(event):
    return event["count"] >> 16


class RedundantLine(StockLine):
    def lay_cables(self):
        self.switch = Machine(self)
        self.machines = {name: Machine(self) for name in PORTS}
        self.pulled = []
        for third, network in enumerate(NETWORKS):
            bridge = f"net-{network}"
            self.switch.ip(f"link add {bridge} up address 02:00:00:00:0{third}:ff type bridge",
                           f"address add 198.18.{third}.100/24 dev {bridge}")
            for name, _ in cables_of(network):
                machine, last = self.machines[name], PORTS[name][0]
                self.switch.plug(f"{network}-{name}", bridge, machine, f"198.18.{third}.{last}")
                machine.ip(f"link set {bridge} address 02:00:00:00:0{third}:{last:0>2}")

    def move_into(self, folder):
        self.folder, self.plant = folder, folder / "plant.toml"
        for name in ("plant.toml", "line.xml", "bottle.st"):
            shutil.copy(HERE.parents[1] / "examples" / "redundant" / name, folder)
        self.rewrite_plant(self.plant.read_text()
                           .replace('period = "20ms"', f'period = "{self.period_ms}ms"')
                           .replace('watchdog = "200ms"', f'watchdog = "{self.watchdog_ms}ms"')
                           .replace('"400ms"', f'"{2 * self.watchdog_ms}ms"')
                           .replace("value = 400", f"value = {2 * self.watchdog_ms}"))
        return f"namespaces of {os.getpid()}"

    def start_devices(self):
        self.devices = {}
        for name, words in DEVICES.items():
            self.devices[name], events = PlantCase.start_device_program(
                self, *self.machines[name].enter, *self.device_wrapper, *words)
            self.logs[name] = lambda events=events: [each for each in events() if "count" in each]

    def scan_at(self, device):
        return scan_of({"count": self.count(device)})

    def cut_off(self):
        """The devices that have no cable left."""
        return {name for name in DEVICES if set(cables_of(name)) <= set(self.pulled)}

    def wait_for_scans(self, count=10):
        goal = max(map(self.scan_at, DEVICES)) + count
        for device in DEVICES.keys() - self.cut_off():
            self.wait_for(lambda: self.scan_at(device) >= goal, f"scans at {device}")

    def jam_until_stopped(self):
        """A stall may keep a pulse from every scan, or stretch it over several."""
        def has_stopped():
            stopped = self.run_vplc("read", self.plant, "line", "Stopped", statuses=(0, 1)).stdout
            if stopped.strip() == "FALSE":
                self.devices["front"].send_signal(signal.SIGURG)
                self.wait_for_scans(4)
            return stopped.strip() == "TRUE"

        self.wait_for(has_stopped, "the line to stop")

    def reset_filler(self):
        self.wait_for(lambda: self.run_vplc("reset", self.plant, "line", "filler",
                                            statuses=(0, 1)).returncode == 0, "the reset")
        self.wait_for_scans()

    @contextlib.contextmanager
    def without(self, cables):
        """Both ends of each lose their link."""
        self.pulled += cables
        self.switch.ip(*(f"link set {network}-{name} down" for name, network in cables))
        yield
        del self.pulled[-len(cables):]
        self.switch.ip(*(f"link set {network}-{name} up" for name, network in cables
                         if (name, network) not in self.pulled))

    @contextlib.contextmanager
    def dead(self, host):
        self.hosts[host].send_signal(signal.SIGSTOP)
        with self.without(cables_of(host)):
            self.hosts[host].kill()
            self.hosts[host].wait()
            yield
        self.start_host(host)
