"""A line whose slow task follows a jog button of SCADA."""

import test_sparkplug
from plant_case import own_network

PROGRAM = """PROGRAM Line
VAR Motor AT %QX0.0 : BOOL; Edge : R_TRIG; END_VAR
VAR RETAIN Count, Limit1, Presses : DINT; Jog, Run, Step : BOOL;
    Speed : INT := 1; Seen : INT; END_VAR
Count := Count + 1;
Edge(CLK := Jog OR Step);
IF Edge.Q THEN Presses := Presses + 1; END_IF;
Motor := Jog OR Run;
Seen := Speed;
END_PROGRAM
CONFIGURATION C RESOURCE R ON PLC TASK T(INTERVAL := T#1s);
PROGRAM Main WITH T : Line; END_RESOURCE END_CONFIGURATION
"""
BUTTONS = """[[expose]]
tag = "line.Run"
writable = true
stop_value = false
[[expose]]
tag = "line.Step"
writable = true
momentary = true
[[expose]]
tag = "line.Jog"
writable = true
"""


def flag(name, value):
    return {"name": name, "boolean_value": value}


def mark(value):
    return {"name": "Speed", "int_value": value}


PULSE = flag("Jog", True), flag("Jog", False)


class PulseCase(test_sparkplug.SparkplugCase):
    program = PROGRAM
    coupler = "outputs = 1"
    jog = ""

    def write_plant(self):
        self.network = own_network(self.folder)
        tables = test_sparkplug.TABLES.replace("outputs = 1", self.coupler)
        self.write_small_plant(self.program, tables.format(
            network=self.network, scheme="mqtt", writable='"line.Speed"') + BUTTONS + self.jog)

    def start_hosts(self):
        self.hosts = {name: self.start("host", self.plant, name)
                      for name in ("host1", "host2", "host3")}
        self.wait_until_whole()

    def setUp(self):
        super().setUp()
        self.attach()
        self.field = self.start("field", self.plant, "field")
        self.start_hosts()
        self.wait_for_data()
        self.command("Speed", 0, int_value=0)
        self.settle(2)

    def send(self, *metrics):
        self.scada.send(test_sparkplug.COMMANDS, *metrics)

    def settle(self, value):
        """Until the task has run after all earlier commands."""
        self.send(mark(value))
        self.wait_for(lambda: self.read("line", "Seen") == value, "the task's run")

    def value(self, tag):
        return self.run_vplc("read", self.plant, "line", tag, statuses=(0, 1)).stdout.strip()

    def wait_for_press(self):
        """It is sent with the speed 7, since no read shows a press."""
        self.wait_for(lambda: self.read("line", "Speed") == 7, "the press")
