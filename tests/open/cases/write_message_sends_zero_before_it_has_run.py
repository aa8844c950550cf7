"""A write MSG has never run. Its receiver must keep its own value until it does."""

import time

from projects import Plant, controller, end, export, ladder, message, program, tag, task


tasks = [task("Cyclic", ["Line"], 50)]
export(
    [tag("Send", "BOOL"), tag("Limit", value=40), message("Tell", "Write", "Limit")],
    [program("Line", [ladder("Main", "XIC(Send)MSG(Tell);")])],
    tasks,
    name="desk.L5X",
)
export(
    [tag("Limit", value=25), tag("Alive", "BOOL", 1), tag("Used")],
    [program("Line", [ladder("Main", "MOV(Limit,Used);")])],
    tasks,
    name="belt.L5X",
)
plant = Plant(
    controller("desk", "desk.L5X")
    + controller("belt", "belt.L5X")
    + """
[[link]]
from = "desk.Tell:Message.Request"
to = "belt.Limit"
hold_inputs = true
initial = 25

[[link]]
from = "belt.Alive"
to = "desk.Tell:Message.Connected"
substitute = false
"""
)
plant.up(2)
time.sleep(1)
first = plant.read("belt", "Used")
end(2 if first is None else int(first != "25"), f"expected the receiver's own 25; got {first}")
