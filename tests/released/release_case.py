"""The plant that every release has stored, and the values that it was given."""

import pathlib
import time

from plant_case import PlantCase

HERE = pathlib.Path(__file__).parent
# Stored revisions name their addresses, so these tests take turns on one network.
NETWORK = "127.255.1."
HOSTS = ("a", "b", "c")
DESCRIPTION = "".join(
    f'[[host]]\nname = "{name}"\naddress = "{NETWORK}{number}:4100"\n'
    for number, name in enumerate(HOSTS, 1)
) + f"""[[controller]]
name = "line"
program = "line.st"
period = "100ms"
initial = {{ Passing = 6 }}
[[controller.segment]]
address = "{NETWORK}9:4200"
couplers = ["2/2"]
"""
WRITTEN = {
    "Setpoint": "-1234",
    "Armed": "TRUE",
    "Mask": "16#BEEF",
    "Odometer": "9007199254740993",
    "Gain": "0.1",
    "Dwell": "T#1m30s",
    "Serviced": "DT#2026-02-28-23:59:58",
    "Label": "'Tank $'7$''",
    "Step": "Draining",
    "Grid": "[-128, 0, 1, 127]",
    "Batches[1].Name": "'Cola'",
    "Batches[2].Litres": "2.5",
    "Batches[2].Valves": "[FALSE, TRUE]",
    "Flow.Total": "4000000000",
}
LAST_WRITE = {"Setpoint": "4321"}


class ReleaseCase(PlantCase):
    def write_plant(self) -> None:
        time.sleep(0.1)  # This is repeated for as long as another test has the network.
        self.plant.write_text('name = "released"\n' + DESCRIPTION)
        (self.folder / "line.st").write_text((HERE / "line.st").read_text())
        self.run_vplc("check", self.plant)

    def values(self, *tags: str) -> dict[str, str]:
        lines = self.run_vplc("read", self.plant, "line", *tags).stdout.splitlines()
        return dict(zip(tags, lines, strict=True))
