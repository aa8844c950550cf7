"""A deploy of a longer period, as by a rollback, takes effect within 2 s of a fault. The fault's
capture is ten times late, and lacks most or all scans up to its cause. --control changes only the
program.
"""

import time

from etcd_plant import CONTROL, Plant, main, need, program, wait


def test():
    with Plant(etcd=0, period="20ms") as plant:
        plant.put("p.st", program(plain="D : INT := 1; Q : INT;", code="Q := 10 / D;"))
        plant.up()
        plant.deploy()
        time.sleep(3)
        if CONTROL:
            plant.put("p.st", program(2, plain="D : INT := 1; Q : INT;"))
        else:
            plant.controllers["k0"]["period"] = "200ms"
        plant.must("write", "k0", "D", 0)
        plant.deploy()

        def named():
            return [each["capture"] for each in plant.events() if "capture" in each]

        name = need(wait(named, 5), "no capture is named")[0]
        need(wait(lambda: name in plant.run("capture", "k0").text, 25), "it was never saved")
        text = plant.run("capture", "k0", "D", "--saved", name).text
        before = [row for row in text.splitlines() if row.endswith("Z,1")]
        return (
            len(before) > 140,
            "over 140 scans before the fault",
            f"{len(before)} of them. {text[text.find('vplc:'):][:60] * ('vplc:' in text)}",
        )


main(test)
