"""A faulted controller waits for consent after an edit while the plant was off. The deploy that
gives it must not blame the new program. The control has no fault.
"""

from scada_plant import Plant, controller, give_up, run, verdict, wait

PROGRAM = "PROGRAM P VAR RETAIN Old : INT; END_VAR VAR D : INT := 1; N : INT; END_VAR N := 5 / D;"
SLOW = "PROGRAM P VAR N : INT; END_VAR N := 1; END_PROGRAM"


def main(vplc, control):
    # The slow one makes the deploy watch for a second.
    body = controller(period="50ms") + controller("k1", "400ms", "q.st", port=4201)
    with Plant(vplc, body, {"p.st": PROGRAM + " END_PROGRAM", "q.st": SLOW}) as p:
        p.up()
        if not control:
            p.cli("write", "k0", "D", "0")
            wait(lambda: p.states()["k0"]["state"] == "faulted", 5) or give_up("no fault")
        # A confirmed write shows that the disks have the fault.
        p.cli("write", "k0", "Old", "1").returncode == 0 or give_up("no write")
        p.cli("shutdown").returncode == 0 or give_up("no shutdown")
        for host in p.hosts:
            p.stop(host)
        p.put("p.st", PROGRAM.replace("Old", "New").replace("5 / D", "D") + " END_PROGRAM")
        p.start(*p.hosts)
        wait(lambda: "Old was dropped" in p.cli("status").stdout, 20) or give_up("no alarm")
        wait(lambda: p.states()["k1"]["state"] == "protected", 20) or give_up("k1 does not run")
        p.put("q.st", SLOW.replace("1", "2"))
        said = p.cli("deploy", "--accept-loss").stdout
        "is in effect" in said or give_up(said)
        return verdict("faulted with their new" not in said, "no blame", repr(said))


run(main)
