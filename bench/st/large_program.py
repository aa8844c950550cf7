#!/usr/bin/python3
"""Prints a program of about LINES lines for timing the compiler. Nine in ten of them do work."""

import argparse
import random

LINES_PER_MACHINE = 100
KINDS = {"a": "DINT", "x": "REAL", "b": "BOOL", "t": "TON"}
EACH = 20
STEP = """\
{t}(IN := {b} AND NOT {b}, PT := T#{n}ms);
IF {b} AND {a} > {n} THEN
  {x} := {x} * 0.5 + DINT_TO_REAL({a});
  {table}[{a} MOD 100] := {a} / ({a} + 1);
ELSIF {t}.Q THEN
  FOR i := 0 TO 9 DO {a} := {a} + {table}[i * 3]; END_FOR;
END_IF;
{a} := LIMIT(0, REAL_TO_DINT({x}), 1000);
CASE {a} OF 1: {b} := TRUE; 2..5: {b} := {b} OR {b}; END_CASE;
{b} := {x} > {x};
"""


class Names:
    """Gives another random variable of one machine for each field of STEP."""

    def __init__(self, machine):
        self.machine = machine

    def __getitem__(self, field):
        if field == "n":
            return random.randrange(999)
        return f"m{self.machine}{field}{random.randrange(EACH) if field in KINDS else ''}"


def variables(machine):
    scalars = "".join(f"m{machine}{kind}{number} : {type_name}; "
                      for number in range(EACH) for kind, type_name in KINDS.items())
    return f"VAR {scalars}m{machine}table : ARRAY[0..99] OF DINT; END_VAR\n"


def steps(machine):
    return [STEP.format_map(Names(machine)) for _ in range(LINES_PER_MACHINE // 10)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=["blocks", "flat", "case"])
    parser.add_argument("lines", type=int)
    arguments = parser.parse_args()
    random.seed(1)
    machines = range(arguments.lines // LINES_PER_MACHINE)
    if arguments.shape == "blocks":
        for machine in machines:
            print(f"FUNCTION_BLOCK Machine{machine} VAR i : INT; END_VAR {variables(machine)}"
                  f"{''.join(steps(machine))}END_FUNCTION_BLOCK")
        declarations = "".join(f"VAR m{m} : Machine{m}; END_VAR " for m in machines)
        body = "".join(f"m{machine}(); " for machine in machines)
    else:
        declarations = "".join(map(variables, machines))
        all_steps = [step for machine in machines for step in steps(machine)]
        body = "".join(all_steps)
        if arguments.shape == "case":
            arms = "".join(f"{label}: {step}" for label, step in enumerate(all_steps))
            body = f"CASE state OF\n{arms}END_CASE;\n"
    print(f"PROGRAM Main VAR i, state : INT; END_VAR\n{declarations}{body}END_PROGRAM")


if __name__ == "__main__":
    main()
