"""The seats of hosts that are gone go to others, with no operator."""

import json
import os
import signal
import time
import urllib.request
from unittest import mock

from plant_case import own_network
from reshape.test_reshape import ReshapeCase
from with_etcd import WithEtcd


class HealingCase(ReshapeCase):
    heading = 'name = "mill"\nheal_after = "1s"\n'

    def use_hosts(self, names):
        self.hosts = {name: number + 1 for number, name in enumerate(names)}
        self.describe()

    def seats(self):
        """The hosts that the primary's amendments leave `steady`, or None before the first."""
        token = (self.folder / "keys/read.token").read_text().strip()
        host = self.hosts[self.primary_of("steady")]
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        direct.addheaders = [("Authorization", f"Bearer {token}")]
        url = f"http://{own_network(self.folder)}{host}:4100/v1/host/amendments"
        with direct.open(url, timeout=30) as answer:
            found = json.load(answer)["amendments"]
        return set(found[-1]["seats"]) - {""} if found else None

    def wait_until_out(self, host):
        self.wait_for(lambda: host not in (self.seats() or {host}), f"{host} to lose its seat")
        self.wait_for_state("protected")

    def kill_primary(self):
        host = self.primary_of("steady")
        self.kill(host)
        self.wait_until_out(host)
        return host

    def alarms(self):
        hosts = self.status()["hosts"].values()
        return " ".join(alarm for each in hosts for alarm in each.get("alarms", []))

    def restart_all(self):
        running = [name for name, server in self.servers.items() if server.poll() is None]
        self.run_vplc("shutdown", self.plant, statuses=(0, 1))
        for name in running:
            self.servers[name].wait()
        self.servers |= {name: self.start("host", self.plant, name) for name in running}
        self.wait_for_state("protected")


class FilesTest(HealingCase):
    def test_eight_hosts_die_down_to_three_which_then_deploy_and_restart(self):
        self.use_hosts("abcdefgh")
        self.start_apart()
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        # A newcomer must get the program that runs.
        source = self.folder / "counter.st"
        source.write_text(source.read_text().replace("Ticks + 1", "Ticks + 2"))
        dead = [self.kill_primary() for _ in range(5)]
        self.assertEqual(self.seats(), self.hosts.keys() - dead)
        events = self.run_vplc("events", self.plant).stdout
        self.assertIn(f"since {dead[0]} has not answered", events)
        self.assertIn(dead[0], self.status_of("steady")["stand_ins"])
        self.wait_for(lambda: "no other host is in service" in self.alarms(), "the alarm")

        self.assertNotIn("seats", self.deploy())
        self.assert_steady_never_restarted()
        self.restart_all()
        self.assertEqual(self.read("steady", "Setpoint"), 7)

        self.servers |= {name: self.start("host", self.plant, name) for name in dead}
        self.wait_for(lambda: "stand_ins" not in self.status_of("steady"), "all seats to go home")
        self.wait_for(lambda: not self.alarms(), "the alarm to end")
        self.assertEqual(self.read("steady", "Setpoint"), 7)

    def test_a_drained_host_keeps_its_seat_and_a_frozen_one_gets_its_own_back(self):
        self.use_hosts("abcdefgh")
        self.start_apart()
        self.wait_until_whole()
        frozen, drained, _ = self.hosts_of_copies("steady")
        self.drain(drained)
        self.kill(drained)
        self.servers[frozen].send_signal(signal.SIGSTOP)
        self.wait_until_out(frozen)
        time.sleep(1)  # Far longer than it takes to replace a host that has been gone as long.
        self.assertIn(drained, self.seats())
        self.servers[frozen].send_signal(signal.SIGCONT)
        self.wait_for_copy("steady", frozen)
        self.assert_steady_never_restarted()


class EtcdTest(WithEtcd, HealingCase):
    def start_bare(self, name):
        """With no gcc, and an empty cache of its own."""
        own = self.folder / f"bare-{name}.toml"
        own.write_text(f'cache = "bare-{name}"\n{self.plant.read_text()}')
        with mock.patch.dict(os.environ, PATH=str(self.folder / "nothing")):
            return self.start("host", own, name)

    def test_it_heals_with_no_etcd_and_no_compiler_and_a_deploy_then_removes_the_dead(self):
        self.heading += self.place_etcd()
        self.use_hosts("abcdefgh")
        (etcd,) = self.start_etcd()
        self.run_vplc("check", self.plant)
        self.deploy("--stopped")
        self.start("field", self.plant, "field")
        self.servers = {name: self.start_bare(name) for name in self.hosts}
        self.wait_until_whole()
        etcd.kill()
        etcd.wait()
        dead = [self.kill_primary() for _ in range(4)]
        self.wait_for(lambda: self.seats() == self.hosts.keys() - dead, "both newcomers")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")

        self.start_etcd()
        for name in dead:
            del self.hosts[name]
        self.deploy()
        self.assertIn("No changes", self.deploy())
        self.wait_for(lambda: not self.alarms(), "the alarms to end")
        self.assert_steady_never_restarted()
