"""Station 0 still has the address that the description now gives to station 1, which has it too.
Each has a parameter of its own.

In the control station 0 has an address that nobody else has.
"""


from cabinet_plant import CONTROL, Plant, controller, give_up, ip_of, station, verdict, wait


with Plant(controller() + station(0, record=10) + station(1, record=11), "pp") as p:
    p.set(0, address=ip_of(5 if CONTROL else 1))
    p.set(1, address=ip_of(1))
    p.check.returncode == 0 or give_up(p.check.stdout)
    p.start(*p.hosts)
    wait(lambda: p.scan_at(0) and p.scan_at(1), 25)
    print("alarms:", p.alarms())
    records = [[e["data"][0] for e in p.log(k, what="record")] for k in (0, 1)]
    verdict(
        11 in records[0] or 10 in records[1] or not (p.scan_at(0) and p.scan_at(1)),
        "only the parameter 10 at station 0, and only 11 at station 1, with both in service",
        "%s and %s, and %d of them in service" % (*records, sum(p.scan_at(k) != 0 for k in (0, 1))),
    )
