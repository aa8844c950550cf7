"""The plant of run_full.py: the reference load with witnesses, and cells that drive devices."""

import collections
import re
import shutil
import subprocess
import tomllib

import record
import station
from plant import HERE, VPLC, describe_controller

NETWORKS = {"a": "198.18.0.", "b": "198.18.1."}
DESK, FIELD, FIRST_CABINET, FIRST_ORIGINATOR = 100, 151, 50, 200
API_PORT = 2000
SLOTS = 4096
TAGS = [*station.TAGS.split(";"), "Lamp"]
GUARD = "guard"  # The name of every coupler and device that has `stay_safe`.
DEVICES = ("belt", GUARD, "valves")

Plan = collections.namedtuple("Plan", "racks controllers unattended")

CELL = """
[[controller]]
name = "cell{number}"
period = "100ms"
program = ["programs/witness.st", "programs/desk.st", "programs/cell.st", "programs/station.st",
           "programs/no_trace.st"]
hosts = {hosts}
status_at = "%IB1"
initial = {{ Seed = {number} }}
"""
MODBUS = """[[controller.device]]
name = "{name}"
inputs_at = {inputs}
outputs_at = {outputs}
stay_safe = {stay_safe}
own_watchdog = "60s"
[controller.device.modbus]
address = "198.18.0.{cabinet}:{port}"
second_address = "198.18.1.{cabinet}:{port}"
read = {{ table = "holding_registers", first = 0, count = 2 }}
write = {{ table = "holding_registers", first = 0, count = 2 }}
setup = {{ register = 101, value = 1000 }}
watchdog_register = 100
"""
ADAPTER = """[[controller.device]]
name = "valves"
inputs = 4
outputs = 8
inputs_at = 88
outputs_at = 72
[controller.device.enip]
address = "{network}{cabinet}:44818"
originator = "{network}{originator}"
input_assembly = 100
output_assembly = 150
config_assembly = 151
"""


def is_cell(name):
    return name.startswith("cell")


def adapter_network(cell):
    return "ab"[int(cell[4:]) % 2]


def describe_cell(number):
    hosts = [f"host{3 * number + 1 + (number + turn) % 3:02}" for turn in range(3)]
    cabinet = FIRST_CABINET + number
    return "".join([
        CELL.format(number=number, hosts=hosts),
        *(MODBUS.format(name=name, inputs=80 + 4 * place, outputs=64 + 4 * place, cabinet=cabinet,
                        port=502 + place, stay_safe=str(name == GUARD).lower())
          for place, name in enumerate(DEVICES[:2])),
        ADAPTER.format(network=NETWORKS[adapter_network(f"cell{number}")], cabinet=cabinet,
                       originator=FIRST_ORIGINATOR + number)])


def write(folder, hosts, stretch):
    """Three controllers of seven restart unattended, and one fast one of five has a guard."""
    counts = ",".join(f"{period}={count * hosts // 30}"
                      for period, count in (("2ms", 200), ("10ms", 250), ("100ms", 150)))
    subprocess.run([VPLC, "generate", folder, "--hosts", str(hosts), "--controllers", counts,
                    "--stretch", str(stretch), "--networks", "2"], check=True, capture_output=True)
    station.add_witnesses(folder)
    for name in ("desk.st", "cell.st"):
        shutil.copy(HERE / name, folder / "programs")
    shared, file = folder / "programs" / "station.st", folder / "plant.toml"
    shared.write_text(shared.read_text().replace("Show : Witness;", "Show : Witness; Clerk : Desk;")
                      .replace("Show();", "Clerk(); Show();"))
    text = file.read_text().replace('witness.st", ', 'witness.st", "programs/desk.st", ')
    for old, new in zip(tomllib.loads(text)["networks"], NETWORKS.values(), strict=True):
        text = text.replace(old.removesuffix("0/24"), new)
    top, *tables = (text + "".join(map(describe_cell, range(hosts // 3)))).split("[[controller]]")
    for place, table in enumerate(tables):
        if place % 5 == 0 and "utility" not in table:
            table = re.sub(r'"(\d+)/(\d+)"\]', rf'{{ name = "{GUARD}", inputs = \1, outputs = \2, '
                           "stay_safe = true }]", table, count=1)
        top += "[[controller]]" + '\nafter_power_loss = "restart"' * (place % 7 < 3) + table
    file.write_text(top)


def read(folder):
    description = tomllib.loads((folder / "plant.toml").read_text())
    controllers = {table["name"]: describe_controller(table) for table in description["controller"]}
    for name in filter(is_cell, controllers):
        device = record.Coupler("", 6 * controllers[name].period)
        controllers[name].couplers.update(dict.fromkeys(DEVICES, device))
    return Plan({host["name"]: host["rack"] for host in description["host"]}, controllers,
                {each["name"] for each in description["controller"] if "after_power_loss" in each})
