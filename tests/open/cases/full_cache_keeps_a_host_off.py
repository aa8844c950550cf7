"""One host of three starts while the disk of its cache is full, so that it cannot store its
program's code.

It must serve and report its disk, as it does with a full data folder. The control leaves room.
"""

import os

from programs_plant import CONTROL, Plant, main, need, wait


def test():
    with Plant("PROGRAM P VAR N : DINT; END_VAR N := N + 1; END_PROGRAM") as plant:
        plant.up()
        plant.kill("c")
        cache = plant.dir + "/cache"
        need(os.path.isdir(cache), "no cache")
        # Only this host sees the full disk.
        mount = 'mount -t tmpfs -o size=%s none "$0" && head -c 4096 /dev/zero > "$0/filler"' % (
            "64m" if CONTROL else "4k"
        )
        plant.spawn(
            "c",
            "unshare",
            "--mount",
            "sh",
            "-c",
            mount + ' && exec "$@"',
            cache,
            plant.vplc,
            "host",
            plant.file,
            "c",
        )
        is_up = wait(
            lambda: any(host["name"] == "c" and host["up"] for host in plant.status()["hosts"]), 12
        )
        return is_up, "a host that is up", "one" if is_up else "none: " + plant.get("c.log")[-120:]


main(test)
