"""Running controllers move to other hosts, and plants grow and shrink under them."""

import signal

from reshape.test_reshape import ReshapeCase


class MembersTest(ReshapeCase):
    def hosts_with_copies(self):
        return set(self.hosts_of_copies("steady"))

    def test_a_controller_moves_to_other_hosts_with_its_values_and_forces(self):
        self.hosts.update(d=4, e=5, f=6)
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.describe()
        self.start_apart()
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        self.run_vplc("force", self.plant, "steady", "Setpoint", "8")

        self.lines["steady"]["hosts"] = ["d", "e", "f"]
        self.assertIn("seats that a gives up: 1", self.deploy())
        for host in "abc":
            self.kill(host)
        self.wait_for(lambda: self.hosts_with_copies() == set("def"), "the copies")
        self.assertEqual(self.read("steady", "Setpoint"), 8)
        self.assert_steady_never_restarted()
        self.assertIn("No changes", self.deploy())

        # The former hosts have no part in a clean start.
        self.run_vplc("force", self.plant, "steady", "--release-all")
        for host in "def":
            self.servers[host].send_signal(signal.SIGINT)
        for host in "def":
            self.servers[host].wait()
        for host in "def":
            self.start("host", self.plant, host)
        self.wait_for_state("protected")

    def test_a_controller_gives_up_its_standbys_and_gets_them_back(self):
        self.lines["steady"]["watchdog"] = "10s"
        self.describe()
        self.start_apart()
        self.lines["steady"]["standbys"] = 0
        self.assertIn("standbys = 0", self.deploy())
        self.assertEqual(self.status_of("steady")["standbys"], [])
        del self.lines["steady"]["standbys"]
        self.deploy()
        self.wait_until_whole()
        self.kill(self.primary_of("steady"))
        self.assert_steady_never_restarted()

    def test_a_controller_that_began_with_no_standby_gets_them(self):
        self.lines["steady"]["standbys"] = 0
        self.describe()
        self.field = self.start("field", self.plant, "field")
        self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.wait_for_hosts()
        primary = self.primary_of("steady")
        del self.lines["steady"]["standbys"]
        self.deploy()
        self.wait_until_whole()
        self.kill(primary)
        self.assert_steady_never_restarted()

    def test_a_deploy_of_first_standbys_ends_only_once_one_has_a_copy(self):
        self.lines["steady"] |= {"standbys": 0, "period": "500ms"}
        self.describe()
        self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.start("field", self.plant, "field")
        self.wait_for_hosts()
        self.primary_of("steady")
        del self.lines["steady"]["standbys"]
        self.deploy()
        self.assertNotEqual(self.status_of("steady")["standbys"], [])

    def test_a_lone_host_is_resumed_by_force_from_a_log_that_has_other_members(self):
        self.start_apart()
        self.hosts["d"] = 4
        self.deploy()
        self.servers["d"] = self.start("host", self.plant, "d")
        self.wait_for(lambda: self.status()["hosts"]["d"]["up"], "d")
        self.lines["steady"]["hosts"] = list("abd")
        self.deploy()
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        self.wait_for(lambda: not self.status_of("steady").get("seats_changing"), "the move")
        self.servers["a"].terminate()
        self.servers["a"].wait()
        log = self.folder / "data/a/retained.log"
        old = log.read_bytes()
        self.servers["a"] = self.start("host", self.plant, "a")
        self.wait_until_whole()
        self.lines["steady"] |= {"hosts": ["a"], "standbys": 0}
        self.deploy()
        self.kill("a")
        log.write_bytes(old)
        self.start("host", self.plant, "a")
        self.wait_for_hosts()
        self.run_vplc("resume", self.plant, "steady", statuses=(1,))
        self.run_vplc("resume", self.plant, "steady", "--force")
        self.assertEqual(self.read("steady", "Setpoint"), 7)

    def test_a_controller_that_comes_with_a_new_host_starts_and_takes_it_in(self):
        self.start_apart()
        self.hosts["d"] = 4
        self.lines["new"] = {"port": 2, "hosts": list("dab")}
        self.deploy()
        self.installed += (self.folder / "d",)  # `vplc setup --replace` does not format.
        self.start("host", self.plant, "d")
        self.wait_for_copy("new", "d")
        self.wait_for_couplers("new")

    def test_a_controller_with_no_standby_moves_too(self):
        self.lines["steady"] |= {"hosts": ["a"], "standbys": 0}
        self.describe()
        self.field = self.start("field", self.plant, "field")
        self.servers = {name: self.start("host", self.plant, name) for name in self.hosts}
        self.wait_for_hosts()
        self.wait_for_state("degraded")
        self.lines["steady"]["hosts"] = ["c"]
        self.deploy()
        self.kill("a")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        self.assert_steady_never_restarted()

    def test_a_controller_that_gives_up_its_standbys_resumes_with_its_values(self):
        self.start_apart()
        self.wait_until_whole()
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        self.run_vplc("stop", self.plant, "steady")
        self.lines["steady"] |= {"standbys": 0, "seed": 2}
        self.deploy()
        self.wait_for_state("lost")
        self.run_vplc("resume", self.plant, "steady")
        self.assertEqual(self.read("steady", "Setpoint"), 7)

    def test_a_move_to_a_host_that_is_not_in_service_is_refused(self):
        self.lines["steady"]["hosts"] = ["a", "b", "c"]
        self.describe()
        self.start_apart()
        self.hosts["d"] = 4
        self.lines["steady"]["hosts"] = ["a", "b", "d"]
        self.assertIn("First add that host by a deploy of its own", self.deploy(status=1))
        self.assert_steady_never_restarted()

    def test_a_plant_that_has_grown_uses_its_spares_and_shrinks_again(self):
        self.start_apart()
        self.hosts.update(d=4, e=5)
        self.deploy("--keep-seats")
        for host in "de":
            self.servers[host] = self.start("host", self.plant, host)
        self.wait_until_whole()
        for host in "ab":
            self.kill(host)
            self.wait_for(lambda: host not in self.hosts_with_copies(), "another standby")
            del self.hosts[host]
            self.deploy()
        self.assertEqual(self.hosts_with_copies(), set("cde"))
        self.kill("c")
        self.wait_for_state("protected")
        self.run_vplc("write", self.plant, "steady", "Setpoint", "7")
        self.assert_steady_never_restarted()
