"""The program keeps the address of Work in a DWORD, into which MEMCPY has copied it from a
structure, and writes through it in each scan.

A deploy that adds a retained variable must ask first. The control assigns the address directly.
"""

import time

from loopback_plant import CONTROL, Plant, main, need


HOW = "Kept := ADR(Work);" if CONTROL else "Box.Place := ADR(Work); MEMCPY(ADR(Kept), ADR(Box), 4);"
TEXT = """TYPE Holder : STRUCT Place : POINTER TO DINT; END_STRUCT END_TYPE

PROGRAM Main
VAR Motor AT %%QB0 : BYTE; END_VAR
VAR RETAIN
    %s
    Setpoint : DINT;
    Work : DINT;
END_VAR
VAR Kept : DWORD; Begun : BOOL; END_VAR
VAR_TEMP Box : Holder; Through : POINTER TO DINT; END_VAR
    IF NOT Begun THEN %s Begun := TRUE; END_IF;
    Through := Kept;
    Through^ := 7;
END_PROGRAM
"""


def test():
    with Plant("abc") as plant:
        plant.put("p.st", TEXT % ("", HOW))
        plant.up()
        plant.deploy()
        plant.must("write", "k0", "Setpoint", 222)
        need(plant.read("k0", "Setpoint") == "222", "no write")
        plant.put("p.st", TEXT % ("Added : DINT;", HOW))
        done = plant.run("deploy")
        time.sleep(0.5)
        value = plant.read("k0", "Setpoint")
        return (
            value == "222",
            "Setpoint = 222, or a deploy that asks",
            f"exit {done.returncode} with no --accept-loss, and Setpoint = {value}",
        )


main(test)
