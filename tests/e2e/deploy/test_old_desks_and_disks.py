"""Seeded commands from earlier descriptions, while hosts come back with earlier disks.

A command that exits with 0 has done what it says, and that lasts. The variable SEED picks another
history.
"""

import itertools
import os
import random
import shutil

from deploy.test_old_desks import OldDesksCase

COMMANDS = ("write", "stop", "start", "read")


class OldDesksAndDisksTest(OldDesksCase):
    def data_of(self, host):
        return self.folder / "data" / host

    def restart(self, host, meanwhile):
        self.kill(host)
        meanwhile()
        self.servers[host] = self.start("host", self.plant, host)

    def settle(self):
        def has_caught_up():
            status = self.status()
            seen = status["controllers"]["steady"]
            return (all(each["up"] for each in status["hosts"].values()) and seen["primary"]
                    and len(seen["standbys"]) == 2 and not seen.get("unaware"))

        self.wait_for(has_caught_up, "all hosts, and three copies")

    def keep_disk(self, host):
        copy = self.folder / f"disk{len(self.disks)}"
        self.restart(host, lambda: shutil.copytree(self.data_of(host), copy))
        self.disks.append((host, copy))
        self.settle()

    def put_back(self, host, copy):
        def replace():
            shutil.rmtree(self.data_of(host))
            shutil.copytree(copy, self.data_of(host))

        self.restart(host, replace)

    def give(self, command, desk):
        """Returns whether it exited with 0. After a failure, either outcome may be found."""
        value = next(self.numbers)
        words = {"write": ("Setpoint", str(value)), "read": ("Setpoint",)}.get(command, ())
        done = self.run_vplc(command, desk, "steady", *words, statuses=(0, 1, 3))
        is_done = done.returncode == 0
        if command == "write":
            self.values = {value} if is_done else self.values | {value}
        elif command != "read":
            stops = {command == "stop"}
            self.stops = stops if is_done else self.stops | stops
        elif is_done:
            self.assertIn(int(done.stdout), self.values)
        return is_done

    def assert_nothing_is_lost(self):
        self.settle()
        self.assertIn(self.read("steady", "Setpoint"), self.values)
        scans = self.read("steady", "Scans")
        if self.stops == {True}:
            self.assertEqual(self.read("steady", "Scans"), scans)
        elif self.stops == {False}:
            self.wait_for(lambda: self.read("steady", "Scans") > scans, "it to run")

    def test_no_write_or_stop_is_lost_and_no_exit_status_is_false(self):
        chance = random.Random(int(os.environ.get("SEED", 1)))
        self.disks, self.values, self.stops = [], {0}, {False}
        self.numbers = itertools.count(1)
        for host in chance.sample("abc", 2):
            self.keep_disk(host)
        self.assertTrue(self.give("write", self.plant))
        self.grow()
        self.copy_desk()
        for host in chance.sample("def", 2):
            self.keep_disk(host)
        orders = list(itertools.product(COMMANDS, self.desks))
        chance.shuffle(orders)
        chance.shuffle(self.disks)
        for turn, disk in enumerate(self.disks):
            share = orders[turn::len(self.disks)]
            self.put_back(*disk)
            failed = [order for order in share if not self.give(*order)]
            self.assert_nothing_is_lost()
            for order in failed:
                self.wait_for(lambda: self.give(*order), f"{order} in a calm plant")
            self.assert_nothing_is_lost()
