"""The controllers are line1.filler and line1.capper, and the pattern is `line1.*.N`. With --control
they are line1-filler and line1-capper, and it is `line1-*.N`.
"""


from scada_plant import Plant, controller, expose, run, verdict


PROGRAM = "PROGRAM P VAR N : DINT; END_VAR N := N + 1; END_PROGRAM\n"


def main(vplc, control):
    line = "line1-" if control else "line1."
    body = "".join(controller(line + name, couplers=None) for name in ("filler", "capper"))
    with Plant(vplc, body, {"p.st": PROGRAM}) as plant:
        plant.describe(body + expose(line + "*.N"))
        check = plant.cli("check")
        return verdict(
            check.returncode == 0,
            "both exposed",
            check.stdout.strip()[-120:] if check.returncode else "that",
        )


run(main)
