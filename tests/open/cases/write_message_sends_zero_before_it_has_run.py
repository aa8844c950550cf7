"""A write MSG has never run. Each receiver must keep its own value, or take the one that its link
states, until it does. Then each must take the message's, even if that is 0.
"""

from projects import Plant, controller, end, export, ladder, message, program, tag, task


KEYS = {
    "Plain": "",
    "Held": "hold_inputs = true",
    "Stated": "hold_inputs = true\ninitial = 26",
    "Replaced": "substitute = 27",
    "Flagged": 'valid = "Came"',
}
tasks = [task("Cyclic", ["Line"], 50)]
export(
    [tag("Send", "BOOL"), tag("Limit"), message("Tell", "Write", "Limit")],
    [program("Line", [ladder("Main", "XIC(Send)MSG(Tell);")])],
    tasks,
    name="desk.L5X",
)
export(
    [tag(name, value=25) for name in KEYS]
    + [tag("Came", "BOOL"), tag("Alive", "BOOL", 1), tag("Scans")],
    [program("Line", [ladder("Main", "ADD(Scans,1,Scans);")])],
    tasks,
    name="belt.L5X",
)
plant = Plant(
    controller("desk", "desk.L5X")
    + controller("belt", "belt.L5X")
    + "".join(
        f'[[link]]\nfrom = "desk.Tell:Message.Request"\nto = "belt.{name}"\n{keys}\n'
        for name, keys in KEYS.items()
    )
    + '[[link]]\nfrom = "belt.Alive"\nto = "desk.Tell:Message.Connected"\nsubstitute = false\n'
)


def values():
    return " ".join(str(plant.read("belt", name)) for name in [*KEYS, "Came"])


plant.up(2)
plant.wait(lambda: int(plant.read("belt", "Scans") or 0) > 20) or end(1, "the receiver waits")
first = values()
if first != "25 25 26 27 25 FALSE":
    end(1, f"expected the receiver's own values before the first message; got {first}")
plant.ask("write", "desk", "Send", "TRUE")
if not plant.wait(lambda: values() == "0 0 0 0 0 TRUE"):
    end(1, f"expected the 0 of the message; got {values()}")
end(0, "the receiver had its own values, and then the message's")
