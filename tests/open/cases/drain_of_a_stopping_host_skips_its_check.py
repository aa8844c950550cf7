"""A drain that must be refused, as on two hosts, is taken while the plant shuts down. After the
next start the host is still draining. --control gives the drain before the shutdown.
"""


from etcd_plant import CONTROL, Plant, main


def test():
    with Plant(hosts="ab", etcd=0, period="200ms") as plant:
        plant.up()
        if CONTROL:
            drain = plant.run("drain", "a")
        shutdown = plant.begin("shutdown")
        while not CONTROL and shutdown.poll() is None:
            if '"draining":true' in plant.api("GET", "host")[1].replace(" ", ""):
                drain = plant.run("drain", "a")
                break
        plant.end(shutdown)
        plant.reap("a", "b")
        plant.start("a", "b")
        plant.await_state("protected degraded lost")
        is_draining = "drain" in plant.run("status").text
        return (
            not is_draining,
            "a refusal",
            f"draining after the start: {is_draining}. Exit {drain.returncode}: {drain.text}",
        )


main(test)
