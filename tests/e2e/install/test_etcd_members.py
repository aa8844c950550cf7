"""`vplc setup` keeps the plant's etcd whole, whatever has become of its machines."""

import json

from install.test_three_machines import CALL_ETCD, CLIENT
from three_machines import PLANT, ThreeMachines

UNPACK = "apt install /media/usb/vplc_*.deb; tar -C /var/lib/vplc -xf /media/usb/{}.tar;"


class MembersTest(ThreeMachines):
    def setUp(self):
        super().setUp()
        for step in ("1. Install", "2. Write the plant", "3. Set up each machine"):
            self.follow(step)
        self.deploy()

    def deploy(self, *options):
        self.wait_for(lambda: self.try_vplc("deploy", PLANT, *options).returncode in (0, 3), "it")

    def ask(self, call, **request):
        return json.loads(self.servers["a"].sh(CALL_ETCD.format(
            url=f"https://10.0.0.11:4090/v3/cluster/member/{call}", key=CLIENT,
            body=json.dumps(request).encode()), (0, 1)).stdout or "{}")

    def members(self):
        listed = self.ask("list").get("members", [])
        return {each["name"]: each for each in listed if "clientURLs" in each}

    def wait_for_members(self, names):
        self.wait_for(lambda: set(self.members()) == set(names), f"the members {names}")

    def stop(self, name, unit, how="TERM"):
        self.servers[name].sh(f"""pid=$(< /run/{unit}.service.pid); kill -{how} $pid || true
            while grep -qs '^State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.05; done
            rm /run/{unit}.service.pid""")

    def test_machines_come_and_go(self):
        a = self.servers["a"]
        self.wait_for_members("abc")
        self.run_vplc("drain", PLANT, "c")
        a.sh(f"""sed -i 's/10.0.0.13/10.0.0.14/; s/"c"/"d"/' {PLANT}
             tar -C /var/lib/vplc -cf /media/usb/new.tar plant.toml keys""")
        self.deploy()
        self.stop("c", "vplc-etcd", "KILL")
        self.add_server("d").sh(UNPACK.format("new") + f"vplc setup {PLANT} d --replace")
        self.wait_for_members("abd")
        with self.subTest("a successor of b with the first description removes nobody"):
            self.assertIn("running member d", self.servers["b"].sh(
                "unshare --mount sh -ec 'mount -t tmpfs none /var/lib/vplc-etcd;"
                f"vplc setup {PLANT} b --replace --dry-run'", (2,)).stderr)
        self.servers["c"].sh(f"vplc setup {PLANT} c --replace")
        self.wait_for_members("abc")

    def test_addresses_change_and_all_data_is_lost(self):
        self.wait_for_members("abc")
        with self.subTest("a second network"):
            self.ask("update", ID=self.members()["b"]["ID"], peerURLs=["https://10.0.0.12:4091"])
            self.assertIn("new addresses", self.servers["b"].sh(f"vplc setup {PLANT} b").stdout)
            self.wait_for(lambda: len(self.members()["b"]["peerURLs"]) == 2, "both addresses")
        for name in "abc":
            self.stop(name, f"vplc-host@{name}", "KILL")
        with self.subTest("new addresses for all"):
            self.assertIn("etcd would never serve again", self.servers["a"].sh(
                rf"sed -E 's/10.0.0.1(.:4100)/10.0.0.2\1/' {PLANT} > /var/lib/vplc/moved.toml;"
                "runuser -u vplc -- vplc deploy /var/lib/vplc/moved.toml --stopped --dry-run "
                "--overwrite", (1,)).stderr)
        for name, server in self.servers.items():
            self.stop(name, "vplc-etcd", "KILL")
            server.sh("rm -r /var/lib/vplc-etcd/member /etc/vplc/etcd-cluster.env")
        with self.subTest("a later member that hears no other begins no cluster of its own"):
            self.assertIn("set a up first",
                          self.servers["b"].sh(f"vplc setup {PLANT} b --new", (1,)).stderr)
        for name, server in self.servers.items():
            self.assertIn("Do not start", server.sh(f"vplc setup {PLANT} {name} --new").stdout)
        self.wait_for_members("abc")
        self.deploy("--stopped")

    def test_a_first_member_that_is_wrongly_called_new_outvotes_no_deploy(self):
        self.wait_for_members("abc")
        old = self.members()["a"]["ID"]
        self.stop("c", "vplc-etcd", "KILL")
        self.servers["a"].sh("echo '(* More *)' | tee -a /var/lib/vplc/*.st")
        self.deploy()
        kept = self.run_vplc("revisions", PLANT).stdout
        self.stop("b", "vplc-etcd", "KILL")
        for name in "bc":
            self.stop(name, f"vplc-host@{name}", "KILL")
        self.servers["a"].die()
        a = self.add_server("a")
        a.sh(UNPACK.format("plant") + f"vplc setup {PLANT} a --new")
        self.stop("a", "vplc-host@a", "KILL")
        call = CALL_ETCD.format(url="https://10.0.0.11:4091/members", key="/etc/vplc/etcd/member",
                                body=None)
        self.wait_for(lambda: '"name":"a"' in a.sh(call, (0, 1)).stdout, "its member")
        self.assertNotIn(old, a.sh(call).stdout)
        for name in "cb":
            self.servers[name].sh("systemctl enable --now vplc-etcd.service")
        self.wait_for(lambda: self.try_vplc("revisions", PLANT).stdout == kept, "the revisions")
        self.assertIn("add --replace", a.sh(f"vplc setup {PLANT} a", (2,)).stderr)
        a.sh(f"vplc setup {PLANT} a --replace")
        self.wait_for_members("abc")

    def test_a_replacement_after_a_power_cut_gets_no_format_and_owns_its_old_data(self):
        self.wait_until_whole()
        self.run_vplc("write", PLANT, "conveyor", "Count", "77")
        for name in "abc":
            self.stop(name, f"vplc-host@{name}", "KILL")
        self.servers["c"].sh("cp -r /var/lib/vplc/data/c /media/usb/volume")
        self.servers["c"].die()
        for name in "ab":
            self.servers[name].sh(f"systemctl enable --now vplc-host@{name}.service")
        c = self.add_server("c")
        # With no member of etcd, only the other hosts can tell.
        c.sh(UNPACK.format("plant") + f"""sed -i '/^etcd/d' {PLANT}
             sed -i '/^name = "c"/a data = "/var/lib/volume"' {PLANT}""")
        with self.subTest("format"):
            trial = f"vplc setup {PLANT} c --new --dry-run"
            self.wait_for(lambda: "Do not format" in c.sh(trial).stdout, "a and b to tell of it")
        c.sh(f"cp -r /media/usb/volume /var/lib; vplc setup {PLANT} c --replace")
        self.assertEqual(c.sh("stat -c %U /var/lib/volume/retained.log").stdout, "vplc\n")
