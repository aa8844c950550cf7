"""A host that has no seat misses a deploy."""

import itertools
import signal
import struct
import time

from calls.test_order import OrderCase
from with_etcd import WithEtcd


class OldMapTest(WithEtcd, OrderCase):
    def with_a_fourth_host(self):
        return 'name = "works"\n' + self.place_etcd() + self.plant.read_text().replace(
            "[[controller]]\n", f'[[host]]\nname = "host4"\naddress = "{self.ip("host4")}:4100"\n'
            '[[controller]]\nhosts = ["host1", "host2", "host3"]\n')

    def test_a_register_that_has_gone_to_a_namesake_is_not_served_by_the_old_map(self):
        text = self.with_a_fourth_host() + (
            '[[controller]]\nname = "two"\nprogram = "line.st"\nperiod = "50ms"\n'
            'hosts = ["host1", "host2", "host3"]\n')
        self.plant.write_text(text)
        (etcd,) = self.start_etcd()
        self.up()
        self.run_vplc("deploy", self.plant)
        self.make("PUT", "tags/Speed", "111")

        def serves_line():
            try:
                with self.panel("host4", "101") as panel:
                    panel.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 3, 1, 1))
                    return panel.recv(100)[7:] == struct.pack(">BBH", 3, 2, 111)
            except OSError:
                return False

        self.wait_for(serves_line, "the first map")
        thaw = self.freeze("host4")
        self.rewrite_plant(text.replace("line.Speed", "two.Speed"))
        self.run_vplc("deploy", self.plant)
        etcd.send_signal(signal.SIGSTOP)
        thaw()
        time.sleep(1.5)
        is_served = serves_line()
        etcd.send_signal(signal.SIGCONT)
        self.assertFalse(is_served, "it serves the old map")

    def test_a_host_with_no_seat_serves_no_map_that_a_deploy_has_replaced(self):
        text = self.with_a_fourth_host()
        self.plant.write_text(text)
        (etcd,), coils = self.start_etcd(), itertools.count()
        self.up()
        self.run_vplc("deploy", self.plant)

        def serves(coil):
            try:
                with self.panel("host4", "101") as panel:
                    panel.sendall(struct.pack(">HHHBBHH", 1, 0, 6, 1, 1, coil, 1))
                    return panel.recv(100)[7:] == b"\1\1\0"
            except OSError:
                return False

        def serves_old_coil():
            old = next(coils)
            self.wait_for(lambda: serves(old), "the present map")
            thaw = self.freeze("host4")
            self.rewrite_plant(text.replace("coil = 0", f"coil = {old + 1}"))
            self.run_vplc("deploy", self.plant)
            etcd.send_signal(signal.SIGSTOP)
            thaw()
            time.sleep(1.5)
            is_served = serves(old)
            etcd.send_signal(signal.SIGCONT)
            return is_served

        self.assertFalse(any(serves_old_coil() for _ in range(8)), "it serves the old map")
