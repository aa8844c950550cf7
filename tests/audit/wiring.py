"""Spare couplers, which deploys add to running controllers and take away again."""

import re
import tomllib

import record

# One joins its controller's last segment, and the other has a segment of its own. Both take the
# addresses after the last coupler's, so a controller has one at a time.
NEAR, FAR = "near", "far"
SAFE = [0x5A, 0x01]
SPARE = '{{ name = "{name}", inputs = 8, outputs = {outputs}, safe = {safe} }}'
SEGMENT = '[[controller.segment]]\naddress = "{address}"\ncouplers = [{spare}]\n'
HEADING = "[[controller]]\n"


def coupler(controller):
    safe = bytes(SAFE).ljust(controller.program.SHOWN_BYTES, b"\0")
    return record.Coupler(safe.hex(), 2 * controller.period)


def rewired(text, controllers, spares, ip):
    """The description in which those controllers have those spares, and the others none."""
    text = re.sub(rf', {{ name = "{NEAR}".*?}}', "", text)
    text = re.sub(rf'\[\[controller.segment\]\]\n.*\ncouplers = \[{{ name = "{FAR}".*\n', "", text)
    start, *tables = text.split(HEADING)
    for index, table in enumerate(tables):
        name = re.match(r'name = "(.*)"', table)[1]
        if name not in spares:
            continue
        outputs = controllers[name].program.SHOWN_BYTES
        spare = SPARE.format(name=spares[name], outputs=outputs, safe=SAFE)
        before, _, after = table.rpartition("]\n")
        if spares[name] == NEAR:
            tables[index] = f"{before}, {spare}]\n{after}"
        else:
            segment = SEGMENT.format(address=f"{ip}:{22000 + index}", spare=spare)
            tables[index] = f"{before}]\n{segment}{after}"
    return HEADING.join([start, *tables])


def choices(text):
    """The spares that each controller can have."""
    tables = tomllib.loads(text)["controller"]
    # Three couplers of the largest size still leave room in a segment.
    return {
        table["name"]: [FAR, NEAR] if len(table["segment"][-1]["couplers"]) < 4 else [FAR]
        for table in tables
    }
