"""The line of stock_line.py, with two EtherNet/IP adapters. Each gets its own inputs back."""

import pathlib
import shutil

from stock_line import HOSTS, StockLine

ORIGINATOR = "198.18.1.200"
HERE = pathlib.Path(__file__).parent
ASSEMBLIES = "input_assembly = 100\noutput_assembly = 150\nconfig_assembly = 151"
FROM_EDS = 'eds = "mock_adapter.eds"\nparameters = { Filter = 9 }'

PROGRAM = """
PROGRAM Line
VAR
    Back AT %ID0 : ARRAY[0..15] OF UDINT;
    Out AT %QD0 : ARRAY[0..31] OF UDINT;
END_VAR
VAR RETAIN Scans : UDINT; END_VAR
VAR_TEMP Index : INT; END_VAR
    Scans := Scans + 1;
    FOR Index := 0 TO 15 DO Out[2 * Index] := Scans; Out[2 * Index + 1] := Back[Index]; END_FOR;
END_PROGRAM
"""


def ip_of(place):
    return f"198.18.1.{60 + place}"


def adapter_table(name, place, originator=ORIGINATOR, keys="", connection=ASSEMBLIES):
    return f"""
[[controller.device]]
name = "{name}"
inputs = 4
outputs = 8
inputs_at = {4 * place}
outputs_at = {8 * place}
{keys}
[controller.device.enip]
address = "{ip_of(place)}:44818"
originator = "{originator}"
{connection}
"""


class AdapterLine(StockLine):
    originator = ORIGINATOR
    quirks = ""

    def describe_controllers(self):
        return (super().describe_controllers().split("[[controller.device]]")[0]
                + adapter_table("motor", 0, self.originator, "stay_safe = true\nstatus_at = 100")
                + adapter_table("valves", 1, self.originator, connection=FROM_EDS))

    def move_into(self, folder):
        claim = super().move_into(folder)
        (folder / "line.st").write_text(PROGRAM)
        shutil.copy(HERE.parent / "plant" / "mock_adapter.eds", folder)
        for host in HOSTS:
            self.machines[host].ip(f"link set io address 02:00:00:00:00:0{host[-1]}")
        return claim

    def start_adapter(self, place):
        self.cabinet.ip(f"address replace {ip_of(place)}/24 dev io")
        return self.start_device_program(
            *self.cabinet.enter, "env", f"ADAPTER_QUIRKS={self.quirks}",
            "/usr/bin/python3", "-u", HERE / "enip_adapter.py", ip_of(place))

    def start_motor(self):
        self.motor, self.motor_events = self.start_adapter(0)
        self.logs["motor"] = lambda: [each for each in self.motor_events() if "count" in each]

    def start_valves(self):
        self.valves, self.valves_events = self.start_adapter(1)
        self.logs["valves"] = lambda: [each for each in self.valves_events() if "count" in each]
