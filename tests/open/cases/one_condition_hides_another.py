"""A condition that turns true a second after another gets no event, and no line in the list of
captures. --control leaves three seconds between them.
"""

import time

from etcd_plant import CONTROL, Plant, main, need, program


def test():
    with Plant(etcd=0) as plant:
        plant.put("p.st", program(plain="High : BOOL; Jam : BOOL;"))
        plant.up()
        plant.must("capture", "k0", "--when", "High", "--when", "Jam")
        time.sleep(0.5)
        plant.must("write", "k0", "High", "TRUE")
        time.sleep(3 if CONTROL else 0.7)
        plant.must("write", "k0", "Jam", "TRUE")
        time.sleep(4)
        met = [each["message"] for each in plant.events() if each["event"] == "capture"]
        need(met, "no condition was met")
        return any("Jam" in each for each in met), "an event for High and one for Jam", met


main(test)
